# At a bucket that is seconds late, a crowd of cold reads that fills the gateway's memory can fail

**State:** open. No answer is wrong. **Found by:** the author of [the fix for late buckets](late-bucket-refuses-cold-reads.md#thousands-at-once), who ran its tests again with 128 MiB in place of 2 GiB.

**How it shows.** Of 200 readers, some waited 25 s or more for a byte: in one run of 12 with GETs that were 2 to 4 s late, and in ten of 12 with GETs that were 2 s late and refused three times in ten.

**Cause,** by reading. A reader keeps its fetch from a late bucket only while over half of the readers' memory is free. Otherwise it gives the fetch up after 2 s, so that reads from instances find room, and takes small turns.
Each turn then pays the whole lateness, and one that takes 8 s is given up too.

**What was tried.** Without the extra turns that a late bucket gets (`turnsAtOnce`), it is worse. Letting a quarter of the memory's fetches stay was not tried.

**What a user can do.** Leave the SDK's retries on.

**Test.** `TestACrowdThatFillsTheMemoryOutlastsABucketThatIsSecondsLate` in `internal/datapath`, which is allowed to fail.
