# After a restore from a backup, nothing got into memory

**State:** fixed. **Found by:** a tester.

**How it showed.** The bucket was put back to a state of a few epochs earlier, and all nodes were started. After 40 s of reads nothing was in memory,
and `status` found no problem.

**Cause.** Warm instances keep the highest generation that they have seen, and took every owner of the restored store for a stale one. The owner left
them to be reclaimed.

**Fix.** An adoption that meets a later generation notes it. If a check of the claim that began afterwards finds it standing, that generation is no
successor's, and the owner dismisses the copy with it. It does so once in 15 minutes for each slot, so that two live stores on the same functions do
not fight.

**Test.** `TestInstancesOfALaterEpochAreDismissedOnceTheClaimIsSeenToStand` in `internal/fleet/pool`, which fails without the fix.

**Cost.** Two live stores that share function names by mistake now both lose instances now and then. Before, the older one had none.
