# In a link, two uploads of one second whose parts collide in MD5 pass for one version

**State:** open. **Found by:** a tester.

**How it shows.** Two uploads in parts of one key begin in the same second, directly in the bucket. Their parts are crafted to have the same MD5s. Once the second is completed, Mayfly goes on serving the first from memory, and a cold download can join both.

**Cause.** Two bodies can share an ETag, so Mayfly waits for an object's second to end before it trusts its marks (`linked/young.go`). But an upload is dated by its start, so no wait is long enough.

**What could be done.** Without versions or a checksum, the bucket answers every HEAD, listing and GetObjectAttributes alike for both. Only their bytes differ. These were weighed on paper:

| option | why not |
| --- | --- |
| Keep no object that was uploaded in parts, and read each in one GET | Most large inputs would never come from memory, which is what a link is for |
| Compare some bytes at each read | The collision can be in any block |

This was first argued to have no fix. A tester who checked that found one, which has not been built: a twin must be an upload that began in the same second and is still open, so one ListMultipartUploads shows whether a version must count as young. It costs a request for each such version and gateway, and needs a right that public buckets do not give. A download that began on the first twin must also never be resumed.

A version id tells them apart in every answer. A checksum does so for a new read, since it is part of the object's id, but S3 sends none with a range.

**Test.** `TestALinkedDownloadJoinsNoTwoUploadsOfOneSecond` in `internal/s3api` is expected to fail.
