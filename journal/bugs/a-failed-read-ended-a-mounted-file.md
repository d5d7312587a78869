# A read that failed looked like the end of a mounted file

**State:** fixed, before the mount was released. **Found by:** the recorder's trial `mounts`, with the seed 7001, at 900ebe61.

**How it showed.** A mount's separate agent was killed while a program read a file of 19 MB, and another mount replaced that file. The program got 1 MiB and then the end of the file, with no error. The mount's log had the ESTALE.

**Cause.** The mount answered a failed read with its errno and an empty result. Without splice, go-fuse takes the status from any result that is not nil, so the kernel was told of a read that had succeeded with no bytes. It then shortens the file.
Every failed read did that, also one in an outage. The tests had made closes fail, but never a read.

**Fix.** A failed read has no result.

**Test.** `a read that fails does not end the file` in `test/mount`, which fails without the fix.
