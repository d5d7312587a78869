# On versitygw, a PUT over a delete marker was sent with no condition

**State:** fixed. **Found by:** review.

**How it showed.** [Held for longer than its lock](linked-write-held-for-minutes.md), it undid any later write.

**Cause.** versitygw takes a marker for an object, so `If-None-Match` [always failed, and was given up](linked-condition-never-holds.md).

**Fix.** The marker is the deleted file, and has its ETag. The gateway lists the key's versions, and requires the newest one's ETag. A link that lacks
`s3:ListBucketVersions` still sends no condition there.

**Test.** `TestAPutOverADeleteMarkerRequiresTheVersionThatWasDeleted` in `internal/s3api`, which fails without the fix.

**Cost.** One listing for each such PUT. Not measured.
