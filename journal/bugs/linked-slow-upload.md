# A linked upload failed if its client was slow, or the server joined its parts in silence

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** It was known from review: a client that sent under 64 KiB in S3's idle time lost its connection to the bucket, and a Complete was given up after 20 s of silence.

**Cause.** A body was passed on only in whole steps. A Complete had the patience of any change.

**Fix.** Bytes are passed on as they come, all but the last. A Complete is given five minutes while the bucket answers other requests, and its client is kept waiting with spaces.

**Test.** `TestASlowClientAndASlowCompleteAreWaitedFor` in `internal/linked`, which fails without the fix.

**Cost.** A Complete that the network holds [keeps its key locked for up to five minutes](linked-lost-complete-locks-for-minutes.md), though [no longer on S3](linked-lock-outlasts-its-minute.md).
