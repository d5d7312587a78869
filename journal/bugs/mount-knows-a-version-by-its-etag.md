# A mount's close undid another machine's change that had kept the bytes

**State:** fixed. **Found by:** a tester.

**How it showed.** One machine's `chmod 600` was undone by another's close of an append. A file that had been made anew with equal bytes was overwritten. In a linked bucket, two renames that crossed deleted the only copy.

**Cause.** The mount's conditions named an ETag, and a lookup let an open file go on from any version with that ETag. A linked rename was a copy and a delete, each of which named an ETag.

**Fix.** Every condition names [the version's id](versions-had-no-id.md), and a gateway does a linked rename under the locks of both keys. That rename names its target's version too, so that a repeat cannot overwrite a later write.
An open file never goes on to another's version, which gets an inode of its own. [Keeping the inode was tried, and lost](mount-keeps-a-failed-change.md).

**Two slips of the first fix**, which a tester found. After a rename whose answer was lost, an open file that no mount had written was taken for another's. It is now known by its ETag and date. In a link that remains for a file in parts, whose new ETag cannot be foreseen. And older gateways took a new file but refused every later close, so the mount's question about its rights now has a header that they refuse.

**Cost.** A close that follows another machine's `chmod` or `touch` gets ESTALE. A linked rename sends one more HEAD, for its target.

**Tests.** `equalBytes`, `oldDescriptor` and `renameOfAnOpenFile` in `test/mount`, and [the contest](../mount-contest.md).
