# A leader whose links to the other members lost large packets stopped all writes

**State:** fixed. **Found by:** a tester, whose proxies silenced the leader's connections at their first read of over 1,400 bytes. No write succeeded in 45 s, and `status` reported nothing. Reads went on.

**Cause.** etcd sends heartbeats and entries on separate streams. So the followers heard their leader, and nothing acted on one whose proposals did not commit.

**Fix.** A leader whose commit index has stood behind its last entry for 1.5 s, while a majority of the others answers its heartbeats, stops sending for 1.7 s. The others then elect one of themselves, and it goes on as a follower that lags.
Its patience doubles each time, in case the entry is merely slow for every leader.

| option that lost | why |
| --- | --- |
| hand the leadership on | raft first sends the successor the entries that it lacks. |
| give up the identity | A false alarm would cost a copy of the tables, with one voter fewer meanwhile. |

**Cost.** A leader reads raft's status ten times a second. A false alarm costs an election.

**Test.** `TestALeaderThatLosesLargePacketsIsReplaced` in `internal/metadata/member` fails without the fix.
