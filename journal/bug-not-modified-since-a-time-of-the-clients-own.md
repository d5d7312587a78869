# A client that quotes the time of its download can get a stale 304

**State:** open. **Found by:** review of ced245f.

**How it showed.** A client downloads a key at 12:00:05.2, the key is replaced at 12:00:05.8, and `If-Modified-Since: 12:00:05` gets 304. So does a write that was dated just before the download and committed just after it. No clock need be wrong. S3 answers the same.

**Cause.** That request is byte for byte the one of a client that holds the new version and quotes its `Last-Modified`.

**Fix.** Neither [a wrong clock](bug-one-wrong-clock.md) nor [a slow bucket, an election or a rebuild](bug-delayed-write-is-not-modified.md) widens this any more. For the second itself there is none that is not worse.
The two clients send the same bytes, and the store holds the same for both. So either both get 200, and no key that was ever replaced gets 304 for its own `Last-Modified`, or the new version has another second than 12:00:05.
That second is then either waited for, which limits a client to one overwrite a second, or it lies in the future.

**What was tried.** The last was built: each replacement was dated at the start of the next second. On a real cluster, 20 keys were each downloaded, replaced, and then edited locally to the same size.
The stale 304s fell from 20 to none. But `aws s3 sync` then skipped 18 of the 20 edits, where it had skipped none. That loses data where S3 does not, to cure an answer that S3 gives too, so it was taken out.

Waiting was built too: a replacement was dated at the start of the next second, and answered only then. It passed `mayfly check --rivals`, and the faults of members.

| on a real cluster | without it | with it |
| --- | --- | --- |
| stale 304s, of 20 keys that were downloaded and then replaced | 20 | 0 |
| the same, of 10 whose commit met a pause of the bucket of 1.5 s | 10 | 10 |
| another client that downloads the new version at once gets a date in the future, and then 412 for its own time, of 20 | 0 | 20 |
| an overwrite's median | 0.15 s | 0.89 s |

So it only moves the wrong answer to another client, for whom a date in the future is what made `aws s3 sync` skip edits. It was taken out. Readers could be made to wait as well, but that would leave the second row, and no choice of date cures that:
the date is in the log before the write takes effect, the time in between has no bound, and so the old version may be downloaded in whichever second was chosen.
`If-Unmodified-Since` has the same gap, so a download that is resumed with the client's own time can mix two versions.

**One stall still widens it.** The applier reads its clock, and then sends its batch to the catalog. If it stalls between the two while the catalog goes on answering, the time in the batch is too early.
It corrects that with a second batch, before the write is answered. A reader between the two batches gets the stale 304, and so does every reader if the applier dies there. No cluster has shown this, since the applier is the catalog's leader, and reads stall with it.
To close it, every write would have to be stored as "late until further notice" and then be corrected, which doubles the catalog's writes. That has not been built.

**What a user can do.** Quote `Last-Modified`, as `curl -R -z` does, or use `If-None-Match` and `If-Match`.

**Test.** `TestAWriteInTheSecondOfADownloadIsModifiedSince` in `internal/object` and `TestAVersionIsModifiedSinceATimeWithinASlowBatchWhoseApplierDies` in `internal/metadata/catalog`, which are expected to fail.

**Cost.** None.
