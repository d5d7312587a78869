# An entry that was moved out of the list kept its rights

**State:** fixed. **Found by:** a tester of clients, who did not write the code, and two testers of the fixes.

**How it showed.** JSON has no comments, so a key was parked in `{"disabled": […]}`, or behind the list. `status` called the file broken, and the key went on writing.
Also, `"max_seconds": 0` gave keys for 12 hours. And with the users file missing, a web identity got InvalidIdentityToken, which no SDK repeats.

**Cause.** [The rule for a broken file](slip-keeps-a-right.md) took any bracket beside an entry for the list's own. A zero passed for no limit, and unknown roles for none.

**Two fixes that were wrong.** The first counted the file's lists if all its brackets paired up, and otherwise believed every entry. A note such as `see [OPS-12]` then locked everybody out.
The second excused brackets around words, but `[]`, `[ ] todo` or a pasted `[{new}]` still did. And any unpaired bracket, anywhere, gave a parked entry its rights back.
Both judged the broken text alone, and both had a switch for the whole file.

**Fix.** `base/rightsfile/lists.go` takes each square bracket at its word, unless it belongs to a broken entry, and the last sound version says which list is the file's: the first that holds a known entry.
If another may be meant, an entry must be in both. A text in which no entry has moved, and which has just one bracket too many, is a slip and costs nobody. The zero is refused, and the web identity gets 503.

| option | verdict |
| --- | --- |
| A diff against the last sound text: an entry stands if it is untouched and in its old place | No. The last entry is parked by moving the `]`, which a diff takes for untouched. And a file that was reformatted in the same edit would lose everything. |
| Take even a single stray bracket at its word | Built first, and taken out in review. `[A, [B]` locked everybody out for one keystroke, and the test of one slip had to be loosened for it. |
| Every part that a stray `]` cuts off is a rival list | No. `[A] B]`, the likeliest slip in parking, would end all keys. The tail is a rival only if the former first entry is in it. |
| Read the names, such as `disabled` | No. That is guessing again, in one language. |

What leaves no trace cannot be seen. If the last entries are parked where they stand, and a slip then undoes half of that, the text is `[A] B]`, `[A, [B]` or `[A, B`.
Those are the very bytes of an untouched file with a bracket too many or too few, whose entries must go on. No reader can answer both ways, and one slip is likelier than an edit and a slip. A sole list is believed whatever its name, and a sole list of former entries beside `[new]` too.

**Tests.** `TestTwoEditsKeepNoEntryThatWasPutAsideAndSpareOthers` in `internal/base/rightsfile` parks, breaks and tears entries and adds stray text, two edits at a time. It and the test of one slip passed 50,000 seeds on each file once.
It showed that a torn entry's brackets must not count, and that a list which never closes may have ended at any `]` in it. A look at every text of up to seven marks and entries found one more, `[[A]] B`.
`TestAParkedEntryEndsThoughABracketIsMissingToo`, `TestOneBracketTooManyInAUsersFileEndsNoKey`, `TestTextBesideTheListOfAUsersFileEndsNoKey`, `TestABrokenUsersFileGrantsNothingAndStillRevokes` and `TestKeysOutlastAnUnreadableUsersFileForMinutesOnly` are in `internal/s3api`. All fail without their fixes.

**Cost.** A stray square bracket between entries can end untouched ones if the file has a second slip, or was reordered, until it is mended.
