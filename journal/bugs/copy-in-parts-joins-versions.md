# A copy in parts joined two versions of its source, or cut a newer one short

**State:** fixed. **Found by:** review of 45033b0.

**How it showed.** A client that sends no `x-amz-copy-source-if-match` (the AWS CLI 2.9, s3cmd 2.3) copied 10 MiB in two parts. With an overwrite between them, the copy had 5 MiB of each version, and Complete got 200.
With an overwrite of 12 MiB between the client's HEAD and its upload, a copy onto itself cut that acknowledged write to 10 MiB. By its API, S3 does both too.

**Cause.** A part did not remember its source, unless that was the upload's own key. And nothing tells the store which size the client saw.

**Fix.** A part that is a range of a source which it does not name records hashes of that key and ETag, and where the range lies (`object/copiedrange.go`). Complete refuses two versions of one key.
It also refuses an upload that starts at its source's first byte and ends before its last. The store cannot see the client's HEAD, but it can see that: a copy of a whole object always reaches the end.

| option | why not |
| --- | --- |
| Refuse every copied range without an ETag | Breaks those clients for every large object. |
| Refuse a source that is newer than the upload | Misses the write before the upload. By reading, it fails four of versitygw's tests, which write the source second. |
| Refuse a copy onto itself without an ETag | That is how those clients change metadata, or encrypt. |
| Refuse a source that was written a moment ago | Rests on clocks, and refuses the main job. `aws s3 sync` may take a size from a listing that is hours old. |
| Refuse every upload that ends before its source does | ceph/s3-tests copies the starts of objects on purpose. Their sources [replaced nothing](../last-modified.md#a-time-of-the-clients-own), so no client can have seen a shorter one, and that is allowed. |

Parts that copy a whole source are left alone: joining objects through one scratch key is a use, and each part is one version.

**A linked target** has no records of parts. One note in the catalog holds the lowest and the highest part of each source, and is changed by compare-and-swap (`s3api/linkedranges.go`). A second version is refused at its part.
A note for each part was rejected, because an abort could not find them all. As with the upload's other notes, one that a lifecycle rule ends leaves its note behind.

**Test.** `TestACopyInPartsJoinsNoTwoVersions` and `TestACopyInPartsIsNotCutToTheSizeOfAnEarlierVersion` in `internal/s3api`, for own and linked sources and targets, which fail without the fix.
`TestACopyInPartsIsNotRefusedWithoutCause` and `TestClients/awscli` hold the other side.

**Cost.** About 20 bytes in such a part's record, in format 7, and no trip. In a linked bucket, a commit for most such parts, and one more read of the catalog for each Complete. Not measured.
