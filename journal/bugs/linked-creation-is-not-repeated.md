# A gateway's death can fail the close of a new file in a linked bucket

**State:** open. **Found by:** a tester's case of a gateway's death under linked closes.

**How it shows.** One of sixteen writers gets EIO. The case failed so in two of its three runs after the fixes, on overloaded cores, where some writers were still making their first file at the kill. A run that kept the log showed a creation.

**Cause.** It is the price of [not repeating a change blindly](mount-repeats-a-change.md). The gateway had been let through to the bucket, and the key is absent. So either the write never arrived, or somebody has deleted it since, and a second write would bring it back.

**What is left to try.** An upload is completed only once, so a file that is created by one could be repeated safely. That costs two more trips for each new file, and gives it an ETag that is not its MD5. The dead gateway's lock would show that no delete has come through Mayfly, but not that none has come directly. Neither was built.

**Test.** `TestALinkedCreationOutlastsItsGateway` in `internal/mount` is expected to fail.
