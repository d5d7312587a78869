# While the bucket stalled on one object, cold reads of all others waited or failed

**State:** fixed, but for [a crowd of such reads](many-stalled-reads-hold-up-others.md). **Found by:** a tester, before any release had it.

**How it showed.** Beside one download in ten ranges, whose GETs the bucket never answered, other cold reads waited for 16 s. In one run 48 of 60 got 503.

**Cause.** The stalled ranges kept all eight turns of [the line](cold-reads-fail-hot-ones.md). Nobody else was served, so their failure was taken for an outage, and given to all that waited.

**Fix.** A turn that has run for 2 s gives its place to the next, unless the bucket is sending something or other turns have lately ended slowly. It still counts against the turns' memory.

**Test.** `TestSegmentsThatStallHoldUpNoReadOfOthers` in `internal/datapath`, which fails without the fix.

**Cost.** A bucket so slow that it begins no answer for 2 s is sent more at once, so [reads get SlowDown](reads-beyond-a-very-slow-bucket.md) a little sooner.
Of that entry's 40 simulated reads, all are refused at 160 kB/s, where 15 were. At 200 kB/s none is, as before.
