# A leftover comma kept a key's reach into another account's bucket

**State:** fixed. **Found by:** a tester of [the fix for slips](slip-keeps-a-right.md), who did not write it.

**How it showed.** A key's `buckets` line was deleted, leaving a comma. 20 s later the key still read, wrote and deleted in the listed bucket, which was another account's.

**Cause.** An entry without a list counted as wider than one with a list, so the old list stayed. But a list also reaches buckets that the account does not own.

**Fix.** While the file is broken, an entry that has gained or lost its list gives nothing. Keeping the listed buckets that the account owns would need a third kind of key, for this case alone.

**Cost.** That key is refused in its own buckets too, until the file is mended.

**Test.** `TestABrokenUsersFileEndsAReachIntoAnotherAccountsBucket` in `internal/s3api` fails without the fix.
