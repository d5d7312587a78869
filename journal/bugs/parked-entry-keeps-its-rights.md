# An entry that was moved out of the list kept its rights

**State:** fixed, unless a bracket is unpaired too. **Found by:** a tester of clients, who did not write the code.

**How it showed.** JSON has no comments, so a key was parked in `{"disabled": […]}`, or behind the list. `status` called the file broken, and the key went on writing.
Also, `"max_seconds": 0` gave keys for 12 hours. And with the users file missing, a web identity got InvalidIdentityToken, which no SDK repeats.

**Cause.** [The rule for a broken file](slip-keeps-a-right.md) took any bracket beside an entry for the list's own. A zero passed for no limit, and unknown roles for none.

**Fix.** If the brackets pair up, an entry stands only as a member of the file's list. If they do not, it cannot be told from an untouched one behind a stray bracket, which must go on working. The zero is refused, and the web identity gets 503.

A tester of this fix found that a note such as `see [OPS-12]` above the list passed for the list, and locked everybody out. Brackets around plain words no longer count. And of two lists without names, neither is believed.

**Tests.** `TestABrokenUsersFileGrantsNothingAndStillRevokes` and `TestKeysOutlastAnUnreadableUsersFileForMinutesOnly` in `internal/s3api` fail without the fix. `TestAParkedEntryEndsThoughABracketIsMissingToo` is expected to fail.

**Cost.** A file with two named lists gives nothing, since only their names could say which is meant.
