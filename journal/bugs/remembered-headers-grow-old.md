# Under an immutable prefix, four headers can be outdated

**State:** open. The bytes are right. **Found by:** a tester of clients, who did not write the code, by reading.

**How it would show.** An object is read through Mayfly, and is then tagged, archived or restored at its bucket. GET and HEAD go on giving the earlier count of tags, storage class, `x-amz-restore` and `x-amz-expiration`.

**Cause.** A gateway remembers the whole HEAD, but the prefix promises only that nothing is replaced or deleted. [Copies now ask for the tags](linked-copy-drops-later-tags.md).

**Fix.** None was tried.

**Test.** `TestAReadCountsTheTagsThatAnImmutableObjectGotSinceItWasRead` in `internal/s3api` shows the outdated count of tags, and is expected to fail.
