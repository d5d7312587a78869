# In a link, two uploads of one second whose parts collided in MD5 passed for one version

**State:** fixed, but for [a download that begins in that second](resumed-young-download-joins-twins.md), and for links that may not list uploads. **Found by:** a tester.

**How it showed.** Two uploads in parts of one key began in the same second, directly in the bucket. Their parts were crafted to have the same MD5s. Once the second was completed, Mayfly went on serving the first from memory, and a cold download could join both.

**Cause.** Two bodies can share an ETag, so Mayfly waits for an object's second to end before it trusts its marks (`linked/young.go`). But an upload is dated by its start, so no wait is long enough.

**Fix.** This was first argued to have no fix. A tester who checked that found one: a rival must be an upload that began in the same second and is still open, which ListMultipartUploads shows (`linked/rivals.go`).
A version with a rival is read from one GET, is never kept or resumed, and has another id than the version that is left in the end. A listing clears only answers to requests that were sent after it, since the rival could be completed in between. So the request is sent again.

| option | why not |
| --- | --- |
| Keep no object that was uploaded in parts | Most large inputs would never come from memory, which is what a link is for |
| Compare some bytes at each read | The collision can be in any block |
| A listing for each version and gateway | Every first read of a large input would wait for it. One listing of the whole bucket clears all that is older. A key is listed alone only if it lies beyond the first 1,000 open uploads |

A link that may not list uploads gets the same answer to every request for both versions, and only their bytes differ. It would have to give up memory for all such objects, which most public data sets consist of, so that stays [a limit](../../docs/limits.md#linked-buckets).

**Cost.** At each gateway, the first lookup of an upload in parts that is newer than its last listing takes two more trips, of which one is that listing. Later and older ones take none. Buckets with versions and immutable prefixes pay nothing.
An object is not kept in memory while an upload of its key stays open that began within 2 s of it, and [its downloads are not resumed](abandoned-upload-breaks-a-linked-download.md).

**Tests.** In `internal/s3api`: `TestALinkedDownloadJoinsNoTwoUploadsOfOneSecond`, `TestAnUploadWithAnOpenRivalIsNotKept`, `TestAnAnswerIsNotClearedByALaterListing` and `TestOneListingServesAllOlderUploads`. The lab's object server has learnt the listing's first page.
