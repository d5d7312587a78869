# fsck and salvage failed on a bucket that queues its requests

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** With 600 entries in the log, and a bucket that answers 80 requests a second, both ended in `context deadline exceeded`. The members could rebuild there.

**Cause.** [That of the replay](replay-swamps-a-slow-bucket.md), in two more readers of the log: each late request was sent again, which only made the queue longer.

**Fix.** Both read at the replay's pace. fsck's trial rebuild also goes on after a timeout, as other views do. That was not enough behind the guard, which passes answers on in bursts. So a hedge now also waits out a silence as long as the last request took. In the tester's case fsck now takes 160 s, and salvage 110 s.

**Cost.** Salvage takes three more trips to reach its full batch.

**Test.** `TestFsckAndSalvageReadALongLogFromABucketThatQueuesItsRequests` in `internal/metadata/salvage`.
