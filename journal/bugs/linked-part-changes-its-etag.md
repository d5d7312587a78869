# A failed linked UploadPart replaced its acknowledged repeat, under KMS

**State:** fixed. **Found by:** a tester of clients, who did not write the code, with a proxy that gives each upload its own ETag.

**How it showed.** The part got 503, and its repeat 200. The first request landed 2 s later, and the Complete got InvalidPart.

**Cause.** A change need not wait for an earlier one with the same bytes. A part has no condition, and under KMS the same bytes may get another ETag.

**Fix.** A part that has passed such a try is acknowledged only if its ETag is its MD5. Otherwise it gets SlowDown until that try has ended or lapsed. Making all parts wait would have failed ordinary uploads at each death of a gateway.

**Cost.** Under KMS, that part gets SlowDown for up to 60 s.

**Test.** `TestAPartIsNotAcknowledgedWhileItsFailedTryMayChangeItsETag` in `internal/s3api` fails without the fix.
