# A crowd of large batch deletes in a linked bucket failed other writes

**State:** fixed. No answer was wrong. **Found by:** a tester.

**How it showed.** With all nodes on four cores and no fault, 20 clients sent DeleteObjects of 1,000 linked keys. Most of their batches got 503, and so did every PUT to an own bucket beside them, in four of four runs.

**Cause.** A batch takes and renews the locks of all its keys, in transactions of 1,000 operations, and nothing bounded the batches that did so at once.

**Fix.** On each gateway, a link's batches of over 32 keys lock 3,000 keys at most. The others wait in order for up to 7 s, and then get SlowDown. With two gateways and all nodes on three cores, one run each of 10 s gave:

| clients | batches that succeeded, before | after | PUTs to an own bucket, before | after |
| --- | --- | --- | --- | --- |
| 10 | 20 of 20 | 18 of 18 | 8 of 8, in up to 2.4 s | 26 of 26, in up to 1.3 s |
| 20 | 4 of 42 | 25 of 36 | 0 of 3 | 28 of 28, in up to 1.2 s |
| 48 | not run | 24 of 91 | not run | 23 of 23, in up to 1.2 s |

**Test.** `TestFewBatchesOfLinkedDeletesHoldTheirLocksAtOnce` in `internal/s3api`, which fails without the fix, and `TestABatchOfLinkedDeletesThatFailsMakesRoomForTheNext`.

**Cost.** A gateway works on three full batches of a link at a time, also where its catalog would bear more. At a slow bucket the rest get SlowDown, and one that has waited has less of its 15 s for its keys.
The bound is not shared, so the catalog's load still grows with the gateways and the links.
