# A scratch disk that hung made some writes hang for as long

**State:** fixed. **Found by:** a tester.

**How it showed.** With the file system under `--scratch-dir` frozen, every linked PUT of 1 MiB and every DeleteObjects of 1,000 keys got no answer.
The gateway stayed ready.

**Cause.** Requests called the file system themselves, with no limit, and only an error counted as a failure.

**Fix.** A call that takes over 6 s counts as a failure of the disk, and until it ends no other is made (`spool/hang.go`). From there on all goes as
with a broken disk. Files are closed in the background.

**Test.** `TestADiskThatHangsFailsAndComesBack` in `internal/datapath/spool`, which fails without the fix.

**Cost.** The requests that meet the hang wait 6 s, and may get SlowDown. A slow reader whose bytes are on a disk that stalls for that long loses its
download, where it used to wait.
