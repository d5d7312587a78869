# While versitygw saved a large version, a failed PUT of another key waited, and revived that key

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault and no proxy, on a disk that needed 90 s to copy a version of 200 MiB. A small PUT of another key got 503, a DELETE of that key was acknowledged, and then the PUT landed. It did so in an unversioned bucket of the same server too.

**Cause.** versitygw 1.8.0 has 256 locks for all keys of all buckets, by the first byte of the key's SHA-256. A PUT or a Complete holds one while it saves the old file. Those that wait for it go on after a hang-up, and a delete takes none.
[Only the large key was guarded](linked-large-version-outlasts-its-lock.md).

**Fix.** The catalog also notes such a write under that byte (`linked/queue.go`). Once it is 20 s old, deletes and changes of tags of those keys get SlowDown, in every link that is not on S3. Until then the waiting PUT's own lock refuses them.
The note goes 3 s after the write is known to have ended, or when its time is over. A later PUT needs no guard, since it waits in the same queue.

[What is left](linked-server-applies-a-change-late.md) is an open bug.

**Test.** `TestAPutThatWaitsBehindAnotherKeysLargeVersionRevivesNothing` in `internal/linked`, which fails without the fix, and `TestALargeVersionHoldsUpOnlyTheDeletesOfItsQueueAndOnlyWhileItIsLate`.

**Cost.** One key in 256 cannot be deleted while such a write is over 20 s old, a Complete's join included. After one of unknown fate that lasts until its own key is changed again, or for the whole bound of 3 minutes or more. That breaks the promise that only the failed write's key is refused, and for 60 s.
Off S3, each delete reads one more note, and a write over a large version makes two more commits. Not measured. The note is new in format 6.
