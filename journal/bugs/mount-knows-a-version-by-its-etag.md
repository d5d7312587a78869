# A mount's close undid another machine's change that had kept the bytes

**State:** fixed. **Found by:** a tester.

**How it showed.** One machine's `chmod 600` was undone by another's close of an append. A file that had been made anew with equal bytes was overwritten. In a linked bucket, two renames that crossed deleted the only copy.

**Cause.** The mount's conditions named an ETag, and a lookup let an open file go on from any version with that ETag. A linked rename was a copy and a delete, each of which named an ETag.

**Fix.** Every condition names [the version's id](versions-had-no-id.md), and a gateway does a linked rename under the locks of both keys. That rename names its target's version too, so that a repeat cannot overwrite a later write.
A lookup that finds equal bytes under another id keeps the inode, for the sake of its pages and locks, but begins a new epoch. A write through a descriptor of an earlier epoch can no longer be published.

**A design that lost.** A new inode for each id is simpler. But `9>lockfile` on a second machine would then give this machine's `flock` to a second program.

**Cost.** A close that follows another machine's `chmod` or `touch` gets ESTALE. A linked rename sends one more HEAD, for its target.

**Tests.** `equalBytes` in `test/mount`, and [the contest](../mount-contest.md).
