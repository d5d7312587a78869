# Salvage could carry out a copy with bytes that its key never had

**State:** fixed, but for [an earlier release's log](salvage-guesses-in-an-older-log.md). **Found by:** a tester.

**How it showed.** Two entries were lost, with their copies: a copy of `work` to `work.bak`, and an overwrite of `work`. A later copy of `work` to `published` survived, and something else was collected after it.
After `salvage --accept-loss`, `published` held the old `work`. The report named the key.

**Cause.** Salvage applied a copy whose source's bytes had outlived the loss, unless another key shared them. But the lost entries may have made that share, and a slow read may have kept the bytes from the collector.

**Fix.** That rule is gone. A copy now [logs a fingerprint of what it would make](salvage-leaves-out-a-right-copy.md), and salvage leaves it out if it would make anything else.

**Test.** `TestSalvageCopiesNoVersionThatALostEntryBackedUpAndReplaced` in `internal/metadata/commitlog`, which fails without the fix. The random histories demand the same, also with races.

**Cost.** In an earlier release's log, the copies that the rule saved are left out and reported.
