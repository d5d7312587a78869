# `Last-Modified` lay in the future, so `aws s3 sync` skipped an edit

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** A key was written twice in one second, and its file was edited just after. The sync exited with 0 and left the old bytes. A first version was affected too, if another key of its slot had just been written and deleted.

**Cause.** A version that would share its second [was dated at the start of the next](condition-by-date-takes-a-later-version.md), and so was one that a refused condition had moved on.

**Fix.** It keeps its second, and is marked as sharing it. A refused condition waits for the next second to begin before it moves the version there. A slot that has forgotten no name no longer marks other keys.

| option | why not |
| --- | --- |
| Hold the write's answer until its date has begun | Each quick overwrite takes up to a second, and readers see the date early all the same. |
| Show the present time while the stored date is ahead | The sync comes later, and then sees the stored date. |
| Never move a version on | Its holder could never use a condition by date. |

**What is left.** A version that a refused condition has moved on is dated up to a second after its write, and a sync can take it for newer than an edit within that second. Two versions of one second cannot have different dates that are both true.

**Test.** `TestNoEarlierDateOfAKeyPassesForItsCurrentOne` and `TestAFirstVersionIsNotDatedAheadForAnotherKeysDeletion` in `internal/metadata/catalog`, and `TestTheSecondVersionInASecondGetsADateOfItsOwnOnceThatHasBegun` in `internal/store`. All fail without the fix.

**Cost.** The second version of a second is now treated as the third was: its own date gets the object in full, or one 412, which takes up to a second.
