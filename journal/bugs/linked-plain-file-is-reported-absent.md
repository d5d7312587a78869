# On versitygw with `--default-etag`, a copy of a plain file onto itself got 404

**State:** fixed. Nothing was lost. **Found by:** a tester.

**How it showed.** `rclone touch`, `s3cmd modify` and `aws s3 cp K K --metadata-directive REPLACE` got NoSuchKey for a file that the server had not written, also in parts. So did any write with `If-Match`.

**Cause.** Such a copy is sent with `If-Match`. The server shows an ETag for that file, but its conditions take it for absent. Only the condition of a plain write [gave way](linked-condition-never-holds.md).

**Fix.** If a server other than S3 answers an `If-Match` with NoSuchKey, the gateway sends a HEAD. If that shows another ETag, the client gets 412. If it shows the one that was named,
the write is sent again with `If-None-Match: *`, which holds until the file is written through the server (`linked/pin.go`).

**What it assumes.** That nobody removes or replaces the file behind the server's back just then, as for a file without an ETag.

**Test.** `TestAFileWhoseETagNoConditionAcceptsIsNotReportedAbsent` in `internal/s3api`, which fails without the fix. On versitygw itself, copies of up to 300 MiB succeeded, and of five racing writes with `If-Match` exactly one did, in each of 30 rounds.

**Cost.** Such a write is sent twice. An `If-Match` for a key that is absent may cost one more HEAD. Not measured.
