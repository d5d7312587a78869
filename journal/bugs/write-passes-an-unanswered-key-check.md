# A write took effect though the bucket had not said whether its KMS key works

**State:** fixed. **Found by:** a review of [the check](copy-takes-bytes-of-a-disabled-key.md), by reading.

**How it showed.** A key was disabled during a long PUT, and the bucket answered the question about it with SlowDown. The PUT got 200, and replaced a sound object with one that cannot be read. So did a copy and a Complete, also if the refusal took over 2 s.

**Cause.** Writes used the reads' check, which passes unless the key is refused, since reads from memory must outlast an outage.

**Fix.** They now ask again whatever that check has left open, wait 7 s for each answer, and get 503 without one (`kmscheck.Require`). Failing at the reads' 2 s would refuse every copy at a slow bucket.

**Tests.** `TestALongPutReplacesNothingWithBytesOfADisabledKey`, `TestNoOldBytesAreServedOrCopiedOnceTheirKeyIsRefused` and `TestACopyWaitsToHearWhetherItsKeyWorks` in `internal/s3api` fail without the fix.

**Cost.** None while the bucket answers. Under KMS, such writes get 503 while it fails reads.
