# A copy onto itself that names a checksum can get 503 beside other writes

**State:** open. **Found by:** a tester of [an earlier fix](copy-of-a-busy-source-is-refused.md), who did not write it.

**How it shows.** Its key is replaced during each of its few tries. Nothing is lost, and SDKs repeat it.

**Cause.** It must look at the version that it replaces, and must undo no later one. So [the way out for other copies](copy-loses-every-race.md) is closed to it, as it is to a copy of an upload in parts.

**What is left to try.** To let the log judge the checksum, which needs a new level.

**Test.** `TestACopyOntoItselfOutlastsOtherWritesOfItsKey` in `internal/s3api` is expected to fail.
