# A backup took spoilt bytes, and deleted the last sound version

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A key was overwritten, and a byte of its new segment changed in the store's bucket. The next backup had the server copy that, exited with 0, and deleted the version before. The guide admitted that such copies were not verified.

**Fix.** Reading each copy would undo the gain of copying on the server, and no record has a segment's checksum. But none is needed: each cell ends in its own CRC-32C, so a sound segment's CRC-32C depends only on its cells' places (`Stripe.SegmentSum`). The backup asks the server for the copy's, and compares. A copy with another, or none, is read back, and deleted only if it is spoilt. Deleting it unread was tried first, but a later run may count on it by then.

**Test.** `TestACopyOnTheServerOfSpoiltBytesDoesNotReplaceASoundBackup` in `test`, which failed before, and `TestACopyThatItsServerDoesNotVouchForIsReadBack` in `internal/backup`. The lab's server now gives the checksum.

**Cost.** Two CRCs over zeros, each as long as the bytes that are copied. It was not timed.

**What is left.** A server that repeats a stored checksum, and does not compute it, hides damage on its own disks. A run that ends between such a copy and its deletion leaves it to [the next](resumed-backup-takes-spoilt-bytes.md).
