# A failed linked Complete came back after an acknowledged PUT, if a delete landed and its abort did not

**State:** fixed. **Found by:** a tester of [the fix that caused it](malformed-change-aborts-an-upload.md), who did not write that.

**How it showed.** A Complete of an absent key got 503, and a PUT 200. A delete then landed, but its answer was lost, its gateway died, or the abort failed. When the bucket ended its work on the Complete, the key held the failed upload.

**Cause.** That fix moved the abort behind the change. But the Complete's broken condition was all that guarded the PUT, and the delete made it true again.

**Fix.** A change that could make a broken condition true again aborts that upload before it is sent (`stopOvertaken` in `linked/joins.go`). If the condition is true already, the abort still comes last.
To abort when the PUT breaks the condition would take the upload from a client that is about to repeat its Complete.

**Cost.** One more HEAD, only beside a Complete of unknown fate. Once its key has been replaced, its upload could again be lost to a change that the bucket refused, until [such changes were rehearsed](malformed-change-aborts-an-upload.md).

**Test.** `TestAFailedChangeLetsNoFailedCompleteUndoTheWriteBetweenThem` in `internal/s3api` fails without the fix.
