# If salvage came before an old store's first rebuild, nothing stopped an appender of format 1 or 2

**State:** fixed. **Found by:** review.

**How it showed.** In a test, the first rebuild after an upgrade was stuck, and the loss was accepted. The old log then ended in a claim, which earlier releases can read, and the next number was free.
An old catalog that had been left running could have acknowledged writes there, which no rebuild reads.

**Cause.** Only a rebuild wrote the barrier, and only if `epoch-starts/` was empty. Salvage wrote a key there.

**Fix.** In such a store salvage writes a barrier just before its claim (`commitlog/salvage_accept.go`). Truncation keeps it, as it does a rebuild's.

**Test.** `TestAfterASalvageNoNumberIsFreeForAnOlderAppender` in `internal/metadata/commitlog`, which fails without the fix. No old program was run against it.

**Cost.** One listing and one entry. Once `--accept-loss` has begun, the earlier release cannot read that log any more, even if the salvage then fails.
