# Members crash on disks that another program keeps full

**State:** open. Nothing is lost, and no answer is wrong. **Found by:** the project's own page of limits.

**How it shows.** Once the ballast is used up too, two such members exit and rebuild the catalog again and again. Even reads get 503 meanwhile.

**Cause.** etcd ends the process when it cannot write its log or its database.

**What was weighed.** Nothing was built. etcd's files hold only seconds of changes, and no later process reads them, so they could live in memory or in room that is taken at the start.
The tables would also have to outlast a flush that fails, and refuse writes until one succeeds. Today any such error fails them.

**What a user can do.** Give the members disks of their own.

**Test.** `TestReadsGoOnWhileTheMembersDisksTakeNoByte` in `test`, which is expected to fail.
