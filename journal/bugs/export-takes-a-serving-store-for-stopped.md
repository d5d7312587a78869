# An export took a store that served for stopped, if its members could not write to the bucket

**State:** fixed. **Found by:** a tester of [the fix that it was left over from](backup-holds-writes-that-never-happened.md), who did not write it.

**How it showed.** A gateway died amid a PUT, and the members' writes to the bucket got 503. Another gateway served the acknowledged version throughout. An export exited with 0, and had the unacknowledged one.

**Cause.** An export takes changes under `gateways/` for signs of life. But a gateway that still had the catalog wrote there only every ten minutes.

**Fix.** The leading gateway renews its entry every 2 s while the log stands still, and either an intent is undecided or a member lacks the bucket. The export then leaves the key out, and exits with 1.

**Options.** Renewing that often at all times needs no look at the catalog, but an idle store would pay for it, and a versioned bucket would keep every renewal.

**Cost.** One gateway reads the catalog once or twice every 3 s.

**Test.** `TestAStoreWhoseLogIsStuckShowsLifeInItsBucket` in `internal/metadata/gc`.
