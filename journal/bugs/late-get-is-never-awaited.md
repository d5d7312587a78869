# No cold read succeeded if the bucket's GETs were over 4 s late

**State:** fixed for up to 8 s. **Found by:** a tester of the promises, who did not write the code.

**How it showed.** A proxy delayed each GET of a segment by 5 s, and passed all else at once. One read of 10 kB got 503 after 18 s, however often it was repeated.

**Cause.** Each try was given up after the same 4 s, a second before its answer.

**Fix.** The stall detector remembers the objects of which a ranged read was given up. Their reads get 8 s, as long as the bucket answers a probe. An answer within 4 s ends that, and so does one for any other object while the read waits.

| option | why not |
| --- | --- |
| A longer limit for every read | One that hangs would hold its client for that long. |
| 28 s at the second try | Two hangs in a row would fail a read that a third try serves. |
| Double it at each stall, until an answer comes within 1 s | Built first, and it served 9 s. A tester of the fix made GETs 1.2 s late and hung 15 % of them. The limit then only grew, and one read in 244 failed that had passed before. |
| 8 s whatever other objects do | Built next. With 30 % of GETs hanging, 7 of 533 reads failed, where 1 of 408 had. |

**On the real programs,** 10 kB took 11 s at 5 s late, and 13 s at 7 s. With 30 % of GETs hanging, no hang lasted over 4 s, as before the fix. 4 of 768 reads failed, which fits four hangs in a row.

**What is left.** GETs that are later still get [SlowDown or 503](reads-beyond-a-very-slow-bucket.md). So does a copy, for the 7.5 s in which it must open its source. A repeat at the same gateway begins with the longer time.
A tester's 200 reads at 5 to 7.5 s all passed, but of 800 at 5 s, 451 got 503: the window gives its line up after 7 s of silence, and does not hear the probes. One object that is late among prompt ones still fails.

**Tests.** `TestAReadThatIsLaterThanTheStallLimitSucceedsWhenItIsRepeated` in `internal/backing` fails without the fix. `TestAReadOfALateObjectGetsTwiceTheTimeWhileTheBucketShowsLife` also holds that an outage shows as soon as before.

**Cost.** A second hang of one object lasts 8 s, unless a hedge ends it or another read is answered. Up to one probe a second while such a read waits.
