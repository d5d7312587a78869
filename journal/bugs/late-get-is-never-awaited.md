# No cold read succeeded if the bucket's GETs were over 4 s late

**State:** fixed for up to about 12 s. **Found by:** a tester of the promises, who did not write the code.

**How it showed.** A proxy delayed each GET of a segment by 5 s, and passed all else at once. One read of 10 kB got 503 after 18 s, however often it was repeated.

**Cause.** Each try was given up after the same 4 s, a second before its answer.

**Fix.** The stall detector remembers after how long a ranged read of an object was given up. The next gets twice that, up to 28 s, as long as the bucket answers a probe, as a slow upload does. A quick answer ends that.

| option | why not |
| --- | --- |
| A longer limit for every read | One that hangs would hold its client for that long. |
| 28 s at the second try | Two hangs in a row would fail a read that a third try serves. |
| One limit for the whole bucket | Quick answers about other objects would keep resetting it. |

**On the real programs,** in one run: 10 kB took 11 s at 5 s late and 24 s at 9 s, and 1 MiB took 70 s at 7 s. At 14 s the read got SlowDown, since three tries take [a read's 28 s](reads-beyond-a-very-slow-bucket.md).

**What is left.** That limit, and the 7.5 s in which a copy must open its source. A repeat at the same gateway begins with the longer time. Crowds of such reads were not tried.

**Tests.** `TestAReadThatIsLaterThanTheStallLimitSucceedsWhenItIsRepeated` in `internal/backing` fails without the fix. `TestEachReadOfALateObjectGetsMoreTimeWhileTheBucketShowsLife` also holds that an outage shows as soon as before.

**Cost.** A second hang of one object lasts 8 s, unless a hedge ends it. Up to one probe a second while such a read waits.
