# A file with a slip kept a right that had been taken out of it

**State:** fixed. **Found by:** a tester of access rights, who did not write the code. [The earlier fix](broken-users-file-revokes-nothing.md) had admitted part of it.

**How it showed.** A role's line was deleted from the users file, leaving a comma. 30 s later the role still wrote, and issued keys. A reader that was taken off a link
in the same way stayed, if it was named like the bucket.

**Cause.** Each file had its own way to guess at an entry that could not be parsed. A key kept all its rights if its access key and secret stood anywhere in such text, and a link kept any name that stood anywhere in its entry.

**Fix.** One rule for both, in `base/rightsfile/broken.go`. A right stands only if the last sound version gave it, and an entry that can be read beyond doubt gives it still.

| option | verdict |
| --- | --- |
| Guess better | No. Nobody can say what `"read_onyl": true`, or an entry that is cut short, leaves. |
| An entry stands only if its text is unchanged | Not enough: in `{…}, "read_only": true}` it is unchanged. And the commonest slip, a comma, would stop every other role of the key and every other reader of the link. |
| **Read entries strictly, but without commas and comments** | Chosen. A comma says nothing in JSON, so to disregard it is no guess. |

The property test found three faults in the first draft, each of which ended an untouched neighbour: `://` passed for a comment once a quote had cut its URL, a bucket called `access_key` passed for that field, and two strings with nothing between them were not told apart.

**Cost.** An entry with an unknown field, a null, or a wrong quote or bracket now gives nothing until it is mended. A wrong quote in a string that holds ` #` or ` //` also ends the entries in the rest of its line.

**Tests.** `TestASlipKeepsNoRightGrantsNoneAndSparesOtherEntries` in `internal/base/rightsfile` tries 1,000 seeds on each file, and passed 20,000 once. `TestARoleEndsThoughItsCommaIsLeft` is in `internal/s3api`. Both fail without the fix.
