# A leader whose links to the other members lose large packets stops all writes

**State:** open. **Found by:** a tester, whose proxies silenced the leader's connections at their first read of over 1,400 bytes. No write succeeded in 45 s, and `status` reported nothing. Reads went on.

**Cause**, read and not proved. etcd sends heartbeats and entries on separate streams, so the followers hear their leader, and nothing acts on one whose proposals do not commit.

**A fix that is left to try.** A leader whose commit index stands behind its last index for two seconds gives up its identity. There was no time for that.

**Test.** None yet. It needs three members behind proxies that go by the size of a read.
