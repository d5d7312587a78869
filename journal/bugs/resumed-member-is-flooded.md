# A member that had been paused was flooded with the same entries, and writes stalled if another was paused meanwhile

**State:** fixed. No answer was wrong. **Found by:** a tester, in [the eighth review](../runs/eighth-review.md), which left it unexplained.

**How it showed.** Under 64 writers the members were paused in turn, for 6 s each and 2 s apart. In 4 of 15 runs writes stalled for 4 to 7 s, and in two some got 503. Raft's own counters then showed
the leader sending 683 MB to a follower that had missed 1 MB. That one needed 4 s to catch up, and with the next one paused nothing could be committed until then. In the test up to 3 GB were sent for 2 MB.

**Cause.** Entries and heartbeats travel on two connections, and each round of lookups sends a heartbeat. In a long pause the first connection may be given up, and entries lost with it, while thousands of
heartbeats wait in the second. The member then answers them all. Raft's leader replies to each answer with up to 1 MiB of the missing entries, until it hears that those have arrived.

**Fix.** A member that finds that it has stood still for over 2 s drops all of raft's messages for 200 ms, and so that pile (`etcdnode/standstill.go`). Raft's leader cannot be changed from outside etcd.
The tester's case then stalled for 1.8 s at most in two runs, and nine pauses in a like case for 1.7 s. The longest stall in any run with the fix was 2.1 s. In 30 pauses under the test's kind of load, with three clusters on three cores, no member was sent three times what it had missed.
A shorter pause ends no connection, but at several thousand rounds of lookups a second it could overflow etcd's own queue and lose entries so. That was not seen, and such rates were not tried.

**Test.** `TestAMemberThatWasPausedIsNotFlooded` in `test`, which counts bytes. A flood takes a race inside etcd, so without the fix it failed in 3 of 5 runs.

**Cost.** Such a member is back 200 ms later. If all three stood still, so is the catalog: after pauses of 2.5 s, writes had waited 2.8 to 3.1 s, against 2.6 to 2.8.
The fix uses `PauseSending`, which etcd exports for its own tests, so look at it when etcd is upgraded.
