# A link that is dropped in the very upgrade from 11bfd11 keeps its name

**State:** open. No answer is wrong. **Found by:** review of [the fix for names that were freed too soon](linked-name-is-freed-too-soon.md), which caused it.

**How it showed.** The gateways of 11bfd11 had a link, and their successors start without it. Requests for that name get 503, and CreateBucket gets BucketAlreadyExists, for good.

**Cause.** 11bfd11 reserved the name without a note of who linked it, and a name is freed only when its last note goes.

**Why it stays.** The log is the same whether the link has been dropped, or its gateways have yet to start. To free the name in the second case has clients told that their objects do not exist, and
lets a bucket take the name, after which those gateways cannot start. A time after which it is freed would do the same to gateways that are down for longer. Only the operator knows which case it is.

**What a user can do.** Drop the link after the upgrade. Or start one gateway with the link, and then again without it. The linked bucket need not exist for that.

**Test.** `TestALinkThatIsDroppedInTheUpgradeFromFormat3FreesItsName` in `internal/gateway`, which is expected to fail.

**Cost.** None.
