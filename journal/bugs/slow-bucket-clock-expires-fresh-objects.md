# A bucket's clock that was behind when a gateway started had fresh objects expired

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** The gateways restarted while the S3 server's clock was 8 hours behind. Once that was put right, a rule of 6 hours deleted an object 15 s after its PUT.

**Cause.** An object's age counted from its date, which is by the bucket's clock alone. Only the end of the span asked both clocks.
[The fix of an earlier leap](buckets-clock-leaps.md) held that a server which checks signatures gives no success at such a distance. That was a wrong guess: the nodes sign by the date of its refusal, and then succeed.

**Fix.** If the bucket's clock is over a minute behind its gateway's, a version keeps its date, and its age counts from the gateway's time. That goes into `Completed`, which the record has already. An upload has it in its id.

| option that lost | why |
| --- | --- |
| disbelieve a first answer that is far behind | A gateway whose own clock is fast would date objects in the future, and nothing tells the two cases apart |
| go by the minute in the content's id | A copy and a rename keep an older content, and the ids of early formats are random |
| no threshold | A date between the two times is uncertain in a condition, so a gateway that is seconds fast would cause 501s |

**Tests.** `TestAnAgeCountsFromTheGatewaysTimeIfTheBucketsIsFarBehind` in `internal/store`, and `TestAnUploadIsAbortedOnlyOnceItIsOldByBothClocksOfItsGateway` in `gc`. Both fail without the fix.

**Cost.** What a gateway writes while its own clock is over a minute fast expires late by as much. Its uploads of one key may be listed out of order, and a leader of 62376a93 refuses its copies.
[A later fix](small-lag-shortens-ages.md) moved that time to a field of its own, and ended the threshold and those costs. Objects that 62376a93 has dated wrongly are not mended.
