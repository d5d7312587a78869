# A users file with one slip revoked nothing

**Fixed.** An operator took a key out of the users file, and left an unknown field or a last comma in the same edit. The gateway kept all its old users,
so the removed key wrote 30 s later, and for as long as nobody read the alert.

## Options

| option | verdict |
| --- | --- |
| Answer 503 to everybody after a few seconds | Safe, but one comma stops every pipeline. |
| Accept the entries that parse, and drop the others | No. The stack starts with one user, whose entry is where the slip will be. Worse, `{…}, "read_only": true}` parses as an entry without its limit. |
| A lenient JSON library (comments, last commas) | It mends two kinds of slip of many, and a missing brace still needs an answer. |
| **Keep the last sound version, less what can be seen to be gone** | Chosen. It never grants, so a misreading can only refuse. |

The text is cut at its outermost braces, without comments: commenting an entry out is a natural way to revoke, and JSON makes that a slip. An entry that decodes leniently
narrows its key. In any other, a key stays if its access key and its secret both still stand there as strings.

A file is broken for 3 s before it revokes, because one that is written in place is empty for a moment. A file that cannot be read says nothing about any key. There the two demands
conflict, and the answer is a bound: five minutes, which is ten times the alert's delay, and then 503 from a gateway that is no longer ready. Neither figure was measured.

**Cost.** A key that gets its first list of buckets in a broken file is refused until the file is mended, since such a list can widen rights as well. An entry with a syntax error
of its own is not narrowed.

**Tests.** `TestABrokenUsersFileGrantsNothingAndStillRevokes`, `TestABrokenUsersFileNarrowsRightsAndNeverWidensThem`, `TestKeysOutlastAnUnreadableUsersFileForMinutesOnly`.

**The links file** is followed in the same way. At first a link or a name that was commented out there kept its access. Both files now drop comments with one function (`TestABrokenLinksFileGrantsNothingAndStillRevokes`).
