# After a majority's cut, changes of linked keys were refused for up to 15 s more

**State:** fixed. **Found by:** the checker, in [seed 243299635](../runs/promise-checks.md).

**How it showed.** When every member served again, four changes of locked keys got 503 after 5.8 to 7.8 s, and eight got SlowDown after 3.2 to 4.0 s. The store's own buckets were not affected.
With `--only majority-cut` the same seed had 25 changes get SlowDown in 150 s, each within 8 s after a cut, for keys that nobody held. One followed a PUT that had been acknowledged.

**Cause.** Each step of a lock is a transaction, which a member passes on to its leader once. If it is lost on the way, nothing tells, and the call hangs for seconds. A lost look took the change's whole 5 s, and a lost release left the key locked.
Reads are sent again by etcd itself. That the loss comes from the members' streams being replaced after a cut is inferred, and was not traced.

**Fix.** A join, renewal, look or release that has no answer after 300 ms is sent again beside the first, and then at doubling gaps. No try is given up for that, so a slow catalog still serves.
A join that has been overtaken is left to get its answer. Otherwise every release at a slow catalog would write the gate, and no join would get through.

**Test.** `TestATransactionThatIsLostOnItsWayToTheLeaderIsSentAgain` and `TestASlowCatalogLeavesNoStrayJoin` in `internal/linked/keylock`. The run above passes with the fix.

**Cost.** A catalog that takes over 300 ms for a transaction gets those of locks twice, and three times from 900 ms on.
