# In a bucket with many lifecycle rules, batches of deletes held up everybody's writes

**State:** fixed. **Found by:** a tester.

**How it showed.** With 1,000 rules, eight batches of 1,000 keys got another user's PUT a 503, and the next rebuild took 25 s and more.

**Cause.** Each command decoded its bucket's whole record two or three times, in the one appender and in every replay.

**Fix.** A command skips the settings, unless it changes them (`skimBucket`). Lookups had [a twin](many-rules-exhaust-memory.md).

**Test.** `TestABucketsRulesAddNoWorkToItsCommands` in `internal/metadata/catalog`, which fails without the fix.

**Cost.** None.
