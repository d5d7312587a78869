# Two broken connections cost a linked PUT its condition

**State:** fixed. **Found by:** a tester.

**How it showed.** The PUT was finally sent with none. Held for longer than its lock on versitygw, it undid a later write of other bytes.

**Cause.** A server that refuses early may just hang up, so a reset counted as a failure of the condition, and [two of those give it
up](linked-condition-never-holds.md).

**Fix.** Only the bucket's own refusal counts. The first fix left out absent keys, for the sake of delete markers. But versitygw's refusal was heard
in each of 30 PUTs of up to 70 MiB over a marker, half of them through HTTPS.

**Test.** `TestBrokenConnectionsDoNotCostAPutItsCondition` and `TestBrokenConnectionsDoNotCostAPutOfAnAbsentKeyItsCondition` in `internal/s3api`,
which fail without the fix.

**Cost.** Behind a proxy that loses every early refusal, a large PUT over versitygw's delete marker gets 503.
