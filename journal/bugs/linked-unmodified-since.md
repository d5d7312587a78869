# `If-Unmodified-Since` let a later linked version of the same second pass

**State:** fixed. [One rule for dates](../one-rule-for-dates.md) has since replaced the fix below. **Found by:** review of ced245f.

**How it showed.** A client read a linked object and its date, and the key was written again within that second. A read with that date in
`If-Unmodified-Since` got the new bytes, and not 412. The recorder met it in nearly every run.

**Cause.** Dates come in whole seconds, and a linked bucket does not say whether a second saw two versions. Anybody may write to it directly, so
Mayfly cannot keep count as it does in its own buckets.

**Fix.** A GET or HEAD tells no date whose second is still running (`linked/dates.go`). It waits until 0.2 s after that second, and asks again. If the
key has a later date by then, the first answer is served, and otherwise the second. Either way no later version can have that date, whoever writes it.
This needs a bucket that dates its versions in their order, and shows each within 0.2 s. S3 dates an upload in parts by its beginning, so there a date
proves nothing, with or without Mayfly. Nor does one that the client has from the bucket itself, or from its own clock. The answer to a copy [was mended later](linked-copy-tells-an-open-date.md).

A listing waits likewise, and then looks up the keys whose second was running (`linked/listing.go`). That needs the scratch disk, and a page that a strict parser can read.

**Test.** `TestALinkedListingTellsNoDateThatALaterVersionHas` and `TestIfUnmodifiedSinceTellsTwoLinkedVersionsOfOneSecondApart` in `internal/s3api`, which fail without the fix, and
`TestAReadOfABusyKeyWaitsOnceAndGetsADateThatNoLaterVersionHas` in `internal/linked`.

**Cost.** A read of an object that is about a second old or less waits for up to 1.2 s, and costs the bucket one more GET, or two more HEADs. So does
a client's HEAD just after its own PUT. A listing that has such objects waits as long, and costs a HEAD for each. Not measured.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. The wait of up to 1.2 s cannot be avoided while a date must name one version, and be the bucket's own.
