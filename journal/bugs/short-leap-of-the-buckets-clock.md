# A short leap of the bucket's clock dates later versions ahead

**State:** open. **Found by:** a tester of [the fix for longer leaps](buckets-clock-leaps.md), who did not write it.

**How it shows.** The bucket's clock is 14 minutes ahead for 2 s, and a key is written meanwhile. Its later versions are dated no earlier, so for 14 minutes `aws s3 sync` skips an edit of the same size, and exits with 0.
By reading, a leap back lets a rule in hours expire the objects of that moment up to 15 minutes early.

**Cause.** A gateway follows any jump of under 15 minutes at once, and a key's date never goes back.

**Not tried.** A gateway whose machine agreed with the bucket until then could believe a jump only once it has lasted a minute.
But gateways would then differ by the whole jump for that minute, if one's machine has jumped too, or it has just started. One would tell dates that lie ahead of its own answers' `Date`, which is promised not to happen.

**Test.** `TestAShortLeapOfTheBucketsClockDatesNothing` is expected to fail.
