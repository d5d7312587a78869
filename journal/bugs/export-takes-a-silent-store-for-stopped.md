# An export takes a store that is silent as a whole for stopped

**State:** fixed. **Found by:** the author of [the fix that it is left over from](backup-holds-writes-that-never-happened.md), by reasoning.

**How it shows.** An intent and its bytes land. Then all nodes are paused or cut from the bucket for over 20 s. An export gives the key that version, names it in a warning, and exits with 0. If the store goes on, it may cancel the write. Backups are not affected.

**Cause.** The bucket is byte for byte that of a store which acknowledged the write and died. A reader of the bucket alone must give both the same answer, and gives the one that loses no acknowledged write.

**Fix.** From level 1 on, no version is acknowledged before the log has its claim. So the export now gives a key with an unclaimed intent the version before, which it certainly had.

For a claimed one it writes the new version, names the key, and exits with 1, unless the operator passes `--accept-presumed`. So does a listing, which had not even warned.

**Why no export can know.** Take the bucket at the moment of an answer. If its log does not settle the write yet, the same bucket also belongs to a store that was paused just before that answer.
The export must give the new version for the first. For that to be right in the second, the store would have to make every claimed write, even one whose client has given up, and that would undo later calls. So only a third trip before the answer helps, where two at most are promised.

**Options.**

| option | what it costs |
| --- | --- |
| Acknowledge a write only once the log has settled it. | One more trip to the bucket for every staged write. It alone removes the cause. |
| Export the version before. | It loses a dead store's last acknowledged writes. |
| Let a claim commit its write. | A claim is logged while the leader still looks for the bytes, which may have gone to a copy of the bucket. |
| Dial the members, and take a refusal for their death. | From another network, the same address refuses too. |
| **Exit with 1 after that warning.** | Chosen. The export of a store that died amid a write has every file, but fails without the operator's word. |

**Test.** `TestAStoreThatIsPausedAsAWholeIsNotTakenForStopped` in `internal/export`, and `TestAWriteThatASilentStoreHasNotClaimedIsNotExported`.
