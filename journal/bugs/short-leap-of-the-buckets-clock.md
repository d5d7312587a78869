# A short leap of the bucket's clock dates later versions ahead

**State:** fixed. By [one rule for dates](../one-rule-for-dates.md), a gateway that starts in the leap dates by it as S3 would, and no later version keeps that date. **Found by:** a tester of [the fix for longer leaps](buckets-clock-leaps.md), who did not write it.

**How it shows.** The bucket's clock is 14 minutes ahead for 2 s, and a key is written meanwhile. Its later versions are dated no earlier, so for 14 minutes `aws s3 sync` skips an edit of the same size, and exits with 0.
By reading, a leap back lets a rule in hours expire the objects of that moment up to 15 minutes early.

**Cause.** A gateway followed any jump of under 15 minutes at once, and a key's date never goes back.

**Fix.** Writes are dated by `Clock.Steady`. It follows a leap once that has lasted as long as it is wide, or at once if it leads towards the machine's clock, as after a correction or a suspended machine.
Answers' `Date` still follows at once. So if one gateway's machine leaps ahead with the bucket, no other tells a date that is ahead of its own `Date`. That had been the objection to a fix.

| option | why not |
| --- | --- |
| Believe any leap after a minute | A server that waits for its first NTP answer is wrong for longer, and a step of 3 s needs no minute. |
| Never follow a leap away from the machine's clock | A gateway that starts later would date differently for good. |

A gateway that starts during a leap has heard nothing else, and dates by it as the bucket does for its direct clients. The keys that it wrote then kept that date, until the rule.
By itself it cannot tell that from a machine whose own clock is wrong, which is the commoner fault and needs the opposite choice. The members' clocks could outvote one of the two, but not where all nodes share a machine or a wrong source of time. That is not built.

**Test.** `TestAShortLeapOfTheBucketsClockDatesNothing` in `internal/backing` fails without the fix. So does `TestALeapOfTheClockDatesNoLaterVersionAndItsDatePassesForNone` in `internal/metadata/catalog` without the rule.

**Cost.** After a lasting leap back, new dates stay ahead of the bucket's clock for the leap's width.
