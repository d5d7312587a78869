# A bucket's clock that was under a minute behind shortened ages, and a fast gateway made true dates doubtful

**State:** fixed, before any release had the second. **Found by:** the author of [the fix for slow clocks](slow-bucket-clock-expires-fresh-objects.md), by reading, and a tester of that fix.

**How it showed.** A lifecycle rule could delete an object up to a minute early. And after a write through a gateway that was five minutes fast, a true `If-Unmodified-Since` got 501.

**Cause.** That fix kept the gateway's time in `Completed`, which conditions on dates also read. So it made times doubtful, and for that reason it left lags of under a minute alone.

**Fix.** The gateway's time has a field of its own, `Born`, which only lifecycle rules read. It is set from a lag of a second on, which is all that the bucket's `Date` resolves.
It is stored among the object's headers, which 62376a93 reads and passes on. So the format stays 8, and a copy no longer needs a kind of command that an older leader refuses. An upload keeps it likewise, so its id is in order again.

| option that lost | why |
| --- | --- |
| rules wait a minute longer | It mends only the first half, and not at the lab's time scale. |
| the members' clocks say which one is wrong | Members that share the S3 server's machine would second it, and objects would expire early again. |
| a mark in the milliseconds of `Completed` | One rename of 62376a93 in a thousand would have it by chance. |

**Cost.** About 40 bytes in such a record. A gateway of 62376a93 sends the header to its direct clients.
A rename brings no attributes, so its gateway's time still goes into `Completed`. A time between the object's date and its rename was always doubtful, and a fast gateway lengthens that span by its lead.

**Test.** `TestAnAgeCountsFromTheGatewaysTimeIfTheBucketsIsSecondsBehind` in `internal/store` fails without the fix. Its sibling for a far lag now also demands the true date's answer.
