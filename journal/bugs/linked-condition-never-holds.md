# On versitygw, some linked keys could never be written again

**State:** fixed. **Found by:** a tester, attacking [the lock on linked keys](linked-late-write.md), which caused it.

**How it showed.** Every PUT and Complete got SlowDown for a deleted key of a versioned bucket, and for a plain file under `--default-etag`.

**Cause.** The gateway adds the condition that fits a HEAD. versitygw's conditions take a delete marker for an object and a plain file for none, so that one always failed.

**Fix.** A condition that fails twice while the HEAD stays the same gives way to the next: the ETag to the key's absence, and that to none (`linked/pin.go`).
Of a body of over 256 MiB the start is kept, since versitygw refuses early. If a body cannot be sent again, the gateway remembers the failures for the client's next try.

**Test.** `TestAFileWhoseETagNoConditionAcceptsCanBeReplaced` and `TestALargeBodyReplacesADeleteMarkerThatConditionsTakeForAnObject` in `internal/s3api`, which fail without the fix.

**Cost.** Such a write is sent three times. Over a delete marker the last send had no condition, [and now has one](linked-put-over-a-marker.md).
The first 256 MiB of a larger PUT now go to the scratch disk too. If that is full, or a proxy takes a larger body whole, each gateway answers SlowDown twice first. Not measured.
