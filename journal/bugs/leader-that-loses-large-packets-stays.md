# A leader whose links to the other members lost large packets stopped all writes

**State:** fixed. **Found by:** a tester, whose proxies silenced the leader's connections at their first read of over 1,400 bytes. No write succeeded in 45 s, and `status` reported nothing. Reads went on.

**Cause.** Heartbeats are small, so the followers heard their leader, and nobody campaigned. The commands that a follower passed on were large, and so were the leader's entries.

**Fix.** Each second a leader sends 10 kB to each other voter and back. If ten small messages overtake that on both links, it stops sending for 1.7 s. The others then elect one of themselves, and it goes on as a follower that lags.
It counts small answers and not time, so neither a late member nor its own pause raises the alarm.

| option that lost | why |
| --- | --- |
| watch for a commit index that stands behind the last entry | Built first, by the tester's reading of the cause. The tester's script still failed: that leader never got the commands, so it had no entry. |
| hand the leadership on | raft first sends the successor the entries that it lacks. |
| give up the identity | A false alarm would cost a copy of the tables, with one voter fewer meanwhile. |

**Cost.** 40 kB a second between the members, also when idle. A false alarm costs an election. If all links lose large packets, each member that leads falls silent once a minute, which stalls reads for a second or two.

**Test.** `TestALeaderThatLosesLargePacketsIsReplaced` in `internal/metadata/member` fails without the fix.
