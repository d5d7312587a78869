# A salvage, and the search for a restore, overlooked loans

**State:** fixed. **Found by:** testers, on 62376a93.

**How it showed.** After a salvage that lost no write, aborting an open copy in parts destroyed its source. `fsck` had passed just before.
And a restore that took only the bytes of such a copy was not noticed, so the sweep deleted the restored data.

**Cause.** Each of them had its own walk of what keeps bytes, written before there were loans. A salvage counted a content's shares from the versions alone, and one that loses no write keeps the open uploads. The search looked only at parts from number 1 on.

**Fix.** `keepersIn` is the one walk of versions, parts and loans, for the sweep, backups, `fsck` and every count of shares. The search for a restore goes upload by upload, and asks `BlobsKeptBy`, as that walk does.
[`fsck` now compares the counts](counts-stay-wrong.md), and mends those of a store that was salvaged so.

**Tests.** `TestCountingAnewKeepsTheShareOfALoan` in `recovery/salvage`, and `TestABucketThatWasPutBackIsKnownByTheBytesOfALoanToo` in `commitlog`. Both fail without the fix.

**Cost.** After a lost entry, the search also looks for the segments of each open loan.
