# With versitygw's `--sidecar`, a linked read can give the old bytes under the new ETag

**State:** fixed. It ended with its cause: [only S3 is linked for writing, or for objects that change](../links-only-on-s3.md). The tests named below are gone. **Found by:** a tester.

**How it showed.** With no fault, clients appended to a key by GET and PUT with `If-Match`. 3 of 55 acknowledged appends were lost. Of 55 overwrites, 15 showed a HEAD with the new ETag and the old size. Without `--sidecar` there was none.

**Cause.** The server stores the new ETag by path, and then links the new file. In between it shows every reader that ETag with the old file and its old date. A gateway [doubted an ETag](linked-etag-of-another-version.md) only beside a new date.

**What was tried.** A small object is now always held to its ETag, and asked for again after 200 ms if it does not match (`askForBytes` in `linked/label.go`). The same clients then lost none of 160 appends. That cannot be made to cover the rest:

- A HEAD or a range has nothing to hash, and a large object would have to be fetched whole before its first byte.
- A file that was rewritten in place never matches, and must be served. So the second answer is believed, also if the server has stalled between its two steps.
- No answer shows that a server runs with `--sidecar`, so a gateway cannot refuse it. The key's lock would tell only of Mayfly's own writes.

With `--sidecar` the server also leaves an overwritten object its former `Content-Encoding`, metadata and tags, for every reader.

**What a user can do.** Do not run versitygw with `--sidecar`. Its default, extended attributes, is not affected, nor is S3.

**Test.** `TestALargeLinkedObjectIsNotServedUnderTheNextVersionsETag` in `internal/s3api`, which is expected to fail. `TestASmallLinkedObjectIsNotServedUnderTheNextVersionsETag` fails without what was mended.

**Cost.** Off S3, a small object is hashed whenever it is fetched. One that does not match its ETag costs a second GET and 200 ms.
