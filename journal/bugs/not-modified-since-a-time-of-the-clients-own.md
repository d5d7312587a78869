# A client that quotes the time of its download can get a stale 304

**State:** ended. [The store no longer believes a time after a replacement's date](../last-modified.md#a-time-of-the-clients-own), which removes the stall below. The second itself is [a limit of HTTP](../../docs/limits.md#a-date-has-whole-seconds). The rest of this entry is from before. **Found by:** review of ced245f.

**How it showed.** A client downloads a key at 12:00:05.2, the key is replaced at 12:00:05.8, and `If-Modified-Since: 12:00:05` gets 304. So does a write that was dated just before the download and committed just after it. No clock need be wrong. S3 answers the same.

**Cause.** That request is byte for byte the one of a client that holds the new version and quotes its `Last-Modified`.

**Fix.** Neither [a wrong clock](one-wrong-clock.md) nor [a slow bucket, an election or a rebuild](delayed-write-is-not-modified.md) widens this any more. For the second itself there is none that is not worse.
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

So it only moves the wrong answer to another client, for whom a date in the future is what made `aws s3 sync` skip edits. It was taken out.

Making readers wait as well was built last. A replacement was dated at the start of the first second that was 0.3 s away or more, and neither its writer nor a reader was answered before then. It passed `mayfly check --rivals`.

| on a real cluster, on a busy machine | without it | with it |
| --- | --- | --- |
| stale 304s, of 20 keys that were downloaded and then replaced | 20 | 0 |
| the same, if the key was deleted in between | 15 | 17 |
| edits that `aws s3 sync` skipped for good, of 12 made just after an earlier sync's upload was committed | 0 | 12 |
| overwrites of one key by one client, in 10 s | 59 | 11 |
| a read of a key that has just been replaced waits | no | up to 1.3 s, and more for a busy key |

The third row is lost data, so it was taken out. It follows from any date that is later than the write's arrival: a file that is edited in between looks older than its earlier upload. And a date that is no later
lies in a second in which the old version may have been downloaded. So no choice of date is right for both clients.

A write that is held up past its date would keep the gap anyway. Counting such a version as modified since its own date was built too. `If-Unmodified-Since` then refused the version's own `Last-Modified` in 10 of 10 cases, which breaks the one date that is exact.

Nor can any store serve a client that notes the time at the end of its download, as a file's own time does. A download of the old version may end in any later second, in which another client finishes that of the new one. Both then send the same bytes.
`If-Unmodified-Since` has the same gap, so a download that is resumed with the client's own time can mix two versions.

**One stall still widens it.** The applier reads its clock, and then sends its batch to the catalog. If it stalls between the two while the catalog goes on answering, the time in the batch is too early.
It corrects that with a second batch, before the write is answered. A reader between the two batches gets the stale 304, and so does every reader if the applier dies there. No cluster has shown this, since the applier is the catalog's leader, and reads stall with it.
The catalog has no clock by which it could refuse a late batch, and after the applier's death it holds the same bytes whether the batch was prompt or late.
Storing every write as "late until further notice", and then correcting it, was built. It passed the test below. But a prompt write whose applier died between the two batches then counted as modified since every later time, for good.
Any kill of a busy leader can do that, so it was taken out.

**What a user can do.** Quote `Last-Modified`, as `curl -R -z` does, or use `If-None-Match` and `If-Match`.

**Test.** `TestAWriteInTheSecondOfADownloadIsModifiedSince` in `internal/object` and `TestAVersionIsModifiedSinceATimeWithinASlowBatchWhoseApplierDies` in `internal/metadata/catalog`, which are expected to fail.

**Cost.** None.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible within the second itself: each of the three attempts only moved the wrong answer.

**A limit.** An engineer of the commit log, who did not write this, checked the argument, and it now stands in [the limits](../../docs/limits.md). S3 gives the same answer, and the promise has always named it. Never to give a replacement 304 for its own date would end it, but makes every poller download at each poll. `TestAReplacementIsUnmodifiedOnlySinceItsOwnSecond` has taken the expected failure's place.

That price has [since been paid](download-time-hides-a-write-of-its-second.md) for `If-Modified-Since`.
