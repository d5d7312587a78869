# fsck passed an object whose segment was cut short, or had changed bytes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With an object's only segment emptied, or one bit of it flipped, a GET failed and `fsck` found nothing. Earlier versions can have left [such segments](writes-without-checksums.md).

**Cause.** It only counted each blob's segments.

**Fix.** It compares each segment's size in the listing with the layout. With `--read` it also reads every segment, and verifies each cell's checksum. Both name the objects and uploads.

**Test.** `TestAuditFindsSpoiltSegments` in `internal/metadata/gc`, which fails without the fix.

**Cost.** About 50 bytes more for each blob in `fsck`'s memory, by the size of the fields. `--read` downloads the whole store.
