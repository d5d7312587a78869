# An acknowledged delete of an empty folder in a linked bucket was never sent

**State:** fixed. **Found by:** a tester, attacking [the lock on linked keys](linked-late-write.md), which caused it.

**How it showed.** On versitygw, `run1/` was still listed after its DELETE had got 204.

**Cause.** The delete of a key whose HEAD gives 404 is not sent, and that server has no HEAD for a folder that a program made.

**Fix.** The delete of a key that ends in a slash is always sent, under the lock and with the short signature.

**Test.** `TestTheDeleteOfAFolderThatHasNoHeadIsSent` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
