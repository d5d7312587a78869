# On a server that never ends a silent upload, a PUT that is held for longer than its lock can still undo a later change

**State:** open. **Found by:** review of ced245f.

**How it showed.** A PUT of an absent key has sent all but its last byte to versitygw, and then its gateway is paused between its last look at the lock and the write, or the network holds that byte, for more than 45 s. The client repeats the PUT and deletes the key. The byte arrives, and the key is back. The same happens if the key is given its old bytes again, or whatever is written if the PUT went [over a delete marker](bug-linked-condition-never-holds.md), or was of a key with no ETag and [lost two connections first](bug-linked-resets-drop-the-condition.md).

**Cause.** The signature was accepted in time, [the lock](bug-linked-late-write.md) has lapsed, and the condition holds once more. S3 ends such an upload after 20 s. versitygw waits for ever, and has no request by which another connection could end it.

**Fix.** None has landed. A lock, a signature that ends and a condition were built, and leave only this. A longer lock would break the limit of 60 s, and only move the bound. Two ways would close it, and were weighed but not built:

- Send each PUT as an upload of one part, whose Complete is small and expires. Its ETag is then not the body's MD5, for direct readers too, and clients that compare the two would fail every write.
- Write to a spare key, and copy. That leaves foreign objects, versions and events in the customer's bucket, and doubles each write.

**What a user can do.** Put a proxy in front of versitygw that ends a request whose sender has been silent for 20 s, or upload in parts. S3 needs neither.

**Test.** `TestAPutThatOutlastsItsLockCannotReviveAKeyThatIsAbsentAgain` in `internal/s3api`, which is expected to fail.

**Cost.** None.
