# Members crash on disks that another program keeps full

**State:** fixed. Nothing was lost, and no answer was wrong. **Found by:** the project's own page of limits.

**How it showed.** Once the ballast is used up too, two such members exit and rebuild the catalog again and again. Even reads get 503 meanwhile.

**Cause.** etcd ends the process when it cannot write its log. Any failed flush failed the tables, and Pebble panics if it cannot write its manifest.

**Fix.** Nobody reads etcd's log, so a member goes on without it after the first error. The tables take a full disk for no damage: batches stay in memory, flushes are tried again, and the manifest waits for room.
Such a member declines to save a checkpoint. One that is about to start etcd on a full disk waits for 65 MiB, and says so. It gives its peers no status meanwhile: a tester found that they waited 7 s for its vote in each rebuild.

Memory bounds this: after 128 MiB of batches, which are deletes by then, the tables are given up. If that happens on all members, requests get 503 until there is room.

**Options.** Without any log, a leader whose disk hangs would go on leading. A directory under `/dev/shm` is small in a container, and outlives a killed process.

**A second bug.** A batch that Pebble held back behind a failing flush never returned, so such tables could not be closed. Writes of failed tables now seem to succeed.

**A third.** A tester of the core, who did not write the code, had a program take all free room every 10 ms. A member that restarted saw the room that its old files had left, lost it, and panicked, 12 times of 12.
That panic is now an error, so the member gives up its identity and waits. To hold the room in a file would leave a moment between its removal and etcd's turn. Each such start leaks etcd's empty database.
`TestAMemberOutlivesALogThatEtcdCannotCreate` in `internal/metadata/etcdnode` fails without that.

**Cost.** The member reaches one private field of etcd.

**Tests.** `TestReadsGoOnWhileTheMembersDisksTakeNoByte` in `test`, and `fulldisk_test.go` in `internal/metadata/catalog/tables`.
The first now fills real file systems. Its limit on the size of files had also hit etcd's database, which is in memory.
