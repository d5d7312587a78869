# Commands erased or overwrote files and objects that they had not made

**State:** fixed. **Found by:** a tester who did not write the code found the first row, at b4d63ebe. An audit of every removal, rename and overwrite found the others.

**Cause.** Each place took a name, or a range of keys, for proof that the thing was its own.

| who | what it erased or overwrote | now | test |
| --- | --- | --- | --- |
| a member | `etcd/` in its `--dir`, as in `/var/lib`, even if it then exited. Also `migration/`, `tls/*.pem`, `probe` and `link-test` | All scratch files lie under random tags in `etcd/`, and only such names are removed | `TestAMemberTouchesNoFileThatItDidNotMake` |
| a member | a file named `history`, which it took for a damaged note | It refuses the folder, unless a member has run there | the same |
| a checkpoint's truncation | any key that sorted among old ones, such as `marks/exam.csv` or `checkpoints/.keep` | Only keys of the exact form go | `TestACheckpointDeletesNoForeignObject` |
| `backup` | the same, if put into its target after the first run | the same | `TestABackupDeletesNoForeignObjectInItsTarget` |
| the collector | `leases/README`, and after six hours `gateways/site-plan.pdf` | the same | `TestTheCollectorDeletesNoForeignObject` |
| a shard's owner | keys beside the copies of its pins | the same | `TestAForeignObjectBesideTheCopiesOfThePinsIsLeftAlone` |
| `export` | whatever had a key's name, as its guide said | The key is left out and named, unless `--overwrite` is given | `TestAnExportReplacesOnlyWhatAnExportHasWritten`, `TestAnObjectThatNoExportHasWrittenIsReplacedOnlyOnRequest` |
| `--access-log` | any file, by appending to it and rotating it away | The gateway refuses it | `TestTheAccessLogTakesOverNoOtherFile` |
| `mayfly up` | `env.sh`, `cluster.json`, `tls/`, `catalog-0/` and others | It refuses a folder that has one and is no cluster's | `TestAClusterTakesOverNoFileThatItDidNotMake` |
| `bench --out` | files with a scenario's name | They are kept as `NAME.~N~` | `TestNoEarlierFileIsLost` |
| the object server | all under `bodies/`, and the file that `--panel` names | It sweeps only its own names, and refuses a panel of another size | `TestTheSweepTakesOnlyBodies`, `TestAnotherFileIsNotTakenForCounters` |
| `peak-machine` | `users.json` and `pid` | It refuses the folder | none |

The audit found nothing in the sweep, which parses each key, in `provision`, which goes by a tag or its role, or in `doctor`, `check`, scratch disks and the benchmarks' keys, which have random names.

**What was weighed.** A member could demand an empty folder, with a marker. Folders of earlier releases have no marker, and a mount point has `lost+found`.
An export could list its files in the folder, but that list would be one more file among the user's. So it marks each with an extended attribute. A file without one
counts as an export's if its date stands for its own MD5, as earlier releases' files in one part do.

**What remains.** An export looks at a bucket's key before it writes, and sends no condition, so it replaces what another writer puts there in between.
A store's few fixed keys, such as `whole/end` and `00/-probe`, are its own by name.

**Cost.** An export reads a file of the right size even if its date differs. That was not measured.

**A regression of this fix.** At first a member kept its credentials among its scratch files. But the guide and the stack's boot script read them from `tls/`, so no member of a stack ever signalled that it served. The stack's test found that. They lie in `tls/` again, unless the authority there is not Mayfly's.
