# A member whose disk had frozen said that it was led, and kept the others from founding an epoch

**State:** fixed. **Found by:** a tester.

**How it showed.** With the file system under one member's `--dir` frozen, the other two went on. When one of those was then restarted, every request got 503 until the disk thawed, 41 s later. With a paused member in its place, they rebuild the catalog.

**Cause.** An etcd that waits for its disk goes on naming the last leader that it knew. So the restarted member kept trying to join an epoch that had no majority.

**Fix.** A member writes a byte to its disk twice a second. While that has hung for over 3 s, it answers 503 for its status and for a trial of the bucket, and the others count it as silent (`etcdnode/disk.go`).

**Test.** `TestAMemberWhoseDiskHangsDoesNotSayThatItIsLed` in `internal/metadata/etcdnode`, which fails without the fix. The case was played again with `fsfreeze`, on a follower and on the leader.

**Cost.** Those writes. A restart of one member while another's disk stalls for some seconds now leads to a rebuild.
