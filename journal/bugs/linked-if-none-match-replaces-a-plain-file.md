# On versitygw, a write with `If-None-Match: *` replaced a file that a program had put there

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault, a PUT, a copy or a Complete that wanted its key absent got 200, and replaced a file without an ETag, which a HEAD showed. `If-Match: *` on such a file failed.
And GetObjectAttributes got 200 whatever its conditions said.

**Cause.** The server's conditions take such a file for absent, and it judges none for GetObjectAttributes. The gateway left all that to the server.

**Fix.** Under the lock, a write that wants its key absent gets 412 if a HEAD shows an object (`linked/pin.go`). Only a Complete whose upload is gone is still sent, since it may be a repeat, and can make nothing.
`If-Match: *` on a file without an ETag is judged by a HEAD too. So are the conditions of GetObjectAttributes.
A `*` in quotes or in a list, which at first still replaced the file, counts as a bare one, as in an own bucket. A write whose `If-Match` names an ETag gets 412 on such a file, where the server said 404.
A program that puts its file there between that HEAD and the last byte takes no lock, and is not noticed by the server either.

**Test.** `TestConditionsOnExistenceSeeAFileThatTheServerTakesForAbsent`, `TestConditionsOnAFileWithoutAnETagAreJudgedAsInAnOwnBucket` and `TestTheConditionsOfALinkedGetObjectAttributesAreJudgedThoughTheServerIgnoresThem` in `internal/s3api`, which fail without the fix.

**Cost.** One more HEAD for each such request. A GetObjectAttributes with conditions may get 503 while its key is written every second.
