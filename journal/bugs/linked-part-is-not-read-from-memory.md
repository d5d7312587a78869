# A read by `partNumber` under an immutable prefix needs its bucket

**State:** fixed for an object that was written whole. Open for an upload in parts. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** Five such GETs of a warm object sent the bucket five GETs. In an outage they got 503, while the whole object and its ranges were served.

**Cause.** Only the bucket knows where an object's parts begin, so every read with `partNumber` was passed on.

**Fix.** Part 1 of an object whose ETag shows no parts is all of it. Under an immutable prefix it is now read as the whole is (`s3api/linkedread.go`).

**What is open.** A HEAD gives the number of an upload's parts, but not their places. A gateway could remember the place of each part that it has passed on, and tell the others. That is not built.
It would still miss an object that was warmed in another way, unless each lookup also listed up to 10,000 parts.

**Cost.** The first such read of an upload in parts takes one HEAD more.

**Tests.** In `internal/s3api`, `TestTheOnlyPartOfAnImmutableObjectIsReadInAnOutage` fails without the fix, and `TestAPartOfAnImmutableUploadIsReadInAnOutage` is expected to fail.
