# At a bucket that is 2 s late and refuses 30 % of GETs, a crowd of cold reads fails

**State:** fixed. **Found by:** a tester of [the fix for late buckets](late-bucket-refuses-cold-reads.md), who did not write it.

**How it shows.** A proxy made each GET 2 s late, and gave SlowDown to three in ten, whatever their rate. Of 200 cold reads of 300 kB, 193 and 194 got SlowDown or broke off, and 170 at aeda2dc2. No answer was wrong.
All passed if the bucket was not late, or refused only 15 %.

**A wrong guess.** Each SlowDown narrows the window by one, so it was thought to stay near ten GETs. A floor that grew with the bucket's lateness did pass five runs of six, but it was not needed, and was taken out again.

**Cause.** Every reader gave up its GETs after 2 s, just before their answers, and then gave up any turn that took 8 s.

**Fix.** [A reader keeps its fetch](late-bucket-refuses-cold-reads.md#thousands-at-once) at a bucket that is only late.

**Test.** `TestACrowdOutlastsABucketThatIsLateAndThrottles` in `internal/datapath`.
