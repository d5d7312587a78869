# A change that a mount could not publish stayed in the open file, or cost it its locks

**State:** fixed. **Found by:** a tester.

**How it showed.** A `truncate` that got EACCES still shortened the file for a program that had it open, whose next append then stored zeros in place of the old bytes. After one failed `fsync`, an exclusive `flock` was given to a second program. Another tester got that without any fault, when a second machine created the same lock file.

**Cause.** The mount never took a change back. To hide a failed draft from later opens, it gave the name a new inode, and the kernel's locks go by inode.

**Fix.** The name keeps its inode, and a failed change is taken back.

- A change by path is undone if it cannot be published (`edit.go`). Reads wait while a new size is in doubt, and the scratch file is cut only afterwards.
- A draft lives for as long as it has a writer. When the last one has gone without publishing it, the file returns to its published version, and its later opens drop the kernel's pages (`writers.go`).
- The mount cannot tell a last close from that of a duplicate. So after a close has failed, lookups wait up to a second for its RELEASE.
- A version with the bytes that the file shows keeps the inode, and so does an empty one for an empty file.

**A design that lost.** The mount could keep the locks itself, by name, and they would then outlast any replacement. But the kernel frees a `flock` only by the RELEASE, which nobody waits for, so a lock could seem taken just after its holder's close.

**Cost.** A file whose close has failed is not kept in the kernel's pages between opens, until it is replaced or forgotten.

**Tests.** `refusedEdits`, `appendAfterFailedTruncate`, `locksOutlastFailures` and `locksOutlastOthersUse` in `test/mount`.
