# A backup or an export held writes that the store never made

**State:** fixed, but for [an export beside a store that is silent as a whole](export-takes-a-silent-store-for-stopped.md). **Found by:** two testers of backups, who did not write the code, at 505ead59.

**How it showed.** A gateway was killed amid 40 overwrites. A backup or export within the next 4 s had the new versions, lacked the acknowledged ones that the store went on serving, and exited with 0.
In another case only the copy of a dead leader's entry landed, and late. While the store was idle, every backup and export lacked the key that this entry would have deleted.

**Cause.** A view decided as a rebuild does: it made each intent whose bytes were there, and took a lone copy for its entry. A rebuild is right because it stores those verdicts first. A view stores nothing, and the leader decided otherwise.

**Fix.** A view waits until the log has decided what it held at first, and leaves out what was staged later ([`undecided.go`](../../internal/metadata/recovery/rebuild/undecided.go)). A new leader that is idle for 2 s logs an empty entry, which decides whatever its predecessor has left on the way.
A backup never guesses: it fails if the log stands still. An export must also work on a stopped store:

| the log stands still, and | the export |
| --- | --- |
| nothing changes under `gateways/` and `epochs/` for 20 s | decides as the next start will, and names those keys |
| something does, for a minute | leaves those keys out, and exits with 1 |

**Options.** To drop every open intent would lose the writes of the last 0.1 s, which are acknowledged before the log settles them. To ask the live catalog would serve only backups. To fail on every store that stopped amid a write would leave no way to get that acknowledged write out.

**Tests.** `undecided_test.go` in `internal/backup` and `internal/export`, and `TestAViewOfAnIdleStoreHasNoLateEntryOfAnEarlierLeader`. Those of a running store fail without the fix.

**Cost.** By the constants, not measured: beside writes a view waits about 0.1 s, after a gateway's death up to 4 s, and on a store that died amid a write 20 s. One entry for each election in an idle store.
