# On versitygw, a deleted version met a client's conditions, and a copy onto itself revived it

**State:** fixed. **Found by:** a tester.

**How it showed.** In a versioned bucket, with no fault. A key was deleted between the last part of a copy onto itself and its Complete, which brought it back. A PUT with the deleted ETag in `If-Match` got 200,
and one with `If-None-Match: *` got 412, so a lock file could never be taken again.

**Cause.** versitygw's delete marker is [the deleted file, with its ETag](bug-linked-put-over-a-marker.md). A condition that the client or the copy had set was left to the server.

**Fix.** The gateway looks at the key under its lock (`linked/pin.go`). A change with `If-Match` gets NoSuchKey if it is absent. Where the server denies that an absent key is absent, `If-None-Match: *`
is sent as `If-Match` of the deleted ETag, which needs `s3:ListBucketVersions`. Such changes never share a lock, or two with the deleted bytes would both win. Direct writers take no lock, and are judged as the server judges them.

**Test.** `TestADeletedLinkedVersionMeetsNoIfMatch` and `TestExactlyOneOfThoseWhoWantADeletedLinkedKeyAbsentGetsIt` in `internal/s3api`, which fail without the fix.

**Cost.** On [a server that may keep files](bug-linked-slow-file-clock.md), a HEAD for each conditional write. After one with `If-None-Match: *` whose fate is unknown, its own repeat also waits for the lock to lapse. Not measured.
