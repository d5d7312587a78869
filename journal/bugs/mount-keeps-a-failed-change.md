# A change that a mount could not publish stayed in the open file, or cost it its locks

**State:** fixed. **Found by:** a tester.

**How it showed.** A `truncate` that got EACCES still shortened the file for a program that had it open, whose next append then stored zeros in place of the old bytes. After one failed `fsync`, an exclusive `flock` was given to a second program. Another tester got that without any fault, when a second machine created the same lock file.

**Cause.** The mount never took a change back. To hide a failed draft from later opens, it gave the name a new inode, and the kernel's locks go by inode.

**Fix.** A change by path is undone if it cannot be published (`edit.go`). Reads wait while a new size is in doubt, and the scratch file is cut only afterwards.
The mount keeps `flock` and `fcntl` locks itself, by name (`mount/locks`), so a new inode no longer matters to them. A draft keeps its name for as long as it has a writer. The mount cannot tell a last close from that of a duplicate, so after one has failed, lookups wait up to a second for its RELEASE.

**A design that lost.** The first fix kept the kernel's locks, and so had to keep the inode: it gave a failed draft the published bytes again, and let an open file go on to another's version with equal bytes. A tester broke that in four ways within half an hour. The kernel kept the draft's size, so the next append overwrote old bytes. A fresh descriptor joined a draft that could never be published. `fchmod` changed a later file. And `flock` was still given twice after another machine's `touch`.
I had ruled out locks in the mount because the kernel frees a `flock` only by the RELEASE, which nobody waits for. That takes a few lines: a call that must not wait does wait up to half a second, if the holder's descriptor has just been closed.

**Two slips of the second fix**, which the tester found too. It took the name from a draft at any failed close, so a child's close split a file between two programs. And two versions could share an `fcntl` lock, so after another machine's `chmod` SQLite trusted a stale index, and overwrote committed rows. Such locks of different versions now exclude each other.

**Cost.** Each lock is a call to the mount, and so is each close of a descriptor that only reads. Neither was timed.

**Tests.** `refusedEdits`, `appendAfterFailedTruncate`, `appendMeetsFailedClose`, `failedCloseOfADuplicate`, `locksOfTwoVersions`, `locksOutlastFailures` and `locksOutlastOthersUse` in `test/mount`. `randomLocks` there compares 2,000 calls with a local disk's.
