# A note in the users file locked out the keys on both sides of it

**State:** fixed. **Found by:** a tester of [an earlier fix](slip-keeps-a-right.md), who did not write it.

**How it showed.** The line `eve has left`, between two whole entries, got both of them 403.

**Cause.** That fix took any words beside an entry for a limit that a misplaced brace might have cut off.

**Fix.** Whole lines of plain words after an entry count as a comment. Words with a colon or an underscore, words on an entry's own line, and marks such as `<!--` still put it in doubt.

**Cost.** A line such as `disabled` above an entry ends nothing, just as `// disabled` does not.

**Test.** `TestANoteBetweenEntriesOfAUsersFileEndsNeither` in `internal/s3api` fails without the fix.
