# Two broken connections cost a linked PUT its condition

**State:** fixed. **Found by:** a tester.

**How it showed.** The PUT was finally sent with none. Held for longer than its lock on versitygw, it undid a later write of other bytes.

**Cause.** A server that refuses early may just hang up, so a reset counted as a failure of the condition, and [two of those give it
up](bug-linked-condition-never-holds.md).

**Fix.** A reset no longer counts against If-Match. It still does for an absent key, or one without an ETag, where a delete marker could not be
replaced otherwise: [the open entry](bug-linked-write-held-for-minutes.md) has that.

**Test.** `TestBrokenConnectionsDoNotCostAPutItsCondition` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
