# In an outage, batch deletes that have waited for room were refused late

**State:** fixed. Only time is lost. **Found by:** a tester of [the fix that caused it](requests-hold-more-than-their-price.md), who did not write it.

**How it showed.** A gateway of 500 MB with a silent bucket got 24 batches of 1,000 keys. Eight got their 503 after 12 s, where 10 are promised. 505ead59 refused all after 6 s. Each is one run.

**Cause.** A batch waits up to 10 s for room, and its commit's 6 s come after that.

**Fix.** A batch that has waited for over 3 s has 9 s for the wait and the commit together. To wait only 3 s was rejected, since it would refuse batches that a sound store gets through.

**Test.** `TestInAnOutageABatchThatHasWaitedForRoomIsRefusedInTime` in `internal/s3api` fails without the fix.

**Cost.** A batch that would have ended after 9 to 16 s gets 503.
