# While the bucket stalled in mid-answer on one object, cold reads of all others waited for 26 s

**State:** fixed. **Found by:** a tester.

**How it showed.** One download in ten ranges got the head and 2,000 bytes of each answer, and then nothing.

**Cause.** [The line](stalled-object-fails-other-reads.md) took any open answer for a bucket that is sending, so no turn counted as stuck. On three cores those answers also filled the window of ranged GETs, and narrowed it.

**Fix.** The line goes by bytes that come well after their answer's head, and remembers a slow bucket for 2 s. Once the window's line is half a second long, an object with fewer than ten requests under way passes it,
unless the bucket has lately throttled a request or sent something slowly.

**Test.** `TestSegmentsThatStallInMidAnswerHoldUpNoReadOfOthers` in `internal/datapath` and `TestObjectsThatStallDoNotKeepTheWindowFromOthers` in `internal/backing`, which fail without the fix.
In the tester's case on three cores, the longest read took 2.6 s beside 30 such ranges.

**Cost.** A bucket that is silent, or a gateway whose cores are full, can have 512 more GETs under way. Not measured.
