# A backup took nearly all of a slow bucket's bandwidth

**State:** fixed. **Found by:** a tester of the operator's tools. At a bucket of 15 MB/s, a lone client's PUTs of 10 MiB waited 27 s and got 503 beside a repeated backup. Without it they took under 3 s.

**Cause.** A backup kept up to 1,024 requests under way, and slowed down only at a SlowDown. Bandwidth is shared between connections, so each of a gateway's few got a thousandth of it.

**Fix.** The copies have a window, which begins at two. It widens by one for each copy that ends briskly, and narrows by one while copies of that size take over a second on average, and over twice their best average.
The first form compared each copy with the quickest. A tester of the fix showed that it took times of 0.5 to 2.5 s for a queue, and was then 50 times slower.
A fixed limit of time alone would have shut the window at a distant bucket, where a copy is slow however few there are. `backing.Uplink` aims at 9 s, which leaves a gateway too little.

With the window, the same script had 17 of 17 large PUTs succeed, and the longest took 3.7 s. That is one run, on a busy machine.

**Cost.** Each pass takes about ten round trips to reach its full width. That was not timed. Backups of tiny segments, which end within the second, still keep many connections.

**Tests.** `TestABackupWidensAtABucketWhoseTimesAreUneven`, `TestABackupKeepsFewConnectionsToABucketWhoseBandwidthIsFull` and `TestABackupWidensAtABucketThatIsOnlyFarAway`.
