# A backup could copy rotten bytes, if its server repeated a checksum that it had stored

**State:** fixed. **Found by:** a tester, by reading the code.

**How it showed.** It needed a server other than S3 that copies between buckets without hashing the bytes, and rot in the store's own bucket. The backup finished, and replaced the last sound one.

**Cause.** `copySegment` took the checksum in the copy's answer for proof.

**Fix.** On a server other than S3, the backup reads and checks each segment before it has it copied.

| option | why not |
| --- | --- |
| Read each copy back | `--trust-target` may not read there. And a rotten copy would stay in the target under a right checksum, which a later run with that flag believes |
| Let only S3 copy, and pass the bytes through elsewhere | It was built first. It proves no more, and uploads every byte as well, which the guide says that a backup on the same servers does not |
| Probe whether the server hashes | No request makes bytes rot, and a server may hash only when it is asked for another algorithm |

**Cost.** On such a server, each new segment is downloaded once. The time was not measured. Nothing changes on S3.

**Tests.** `TestABackupSeesRotBehindAChecksumThatItsServerOnlyRepeats` in `internal/backup`. `TestAChecksumThatItsServerOnlyRepeatsDoesNotReplaceASoundBackup` in `test` runs the real command behind a proxy that repeats the checksum.
