# Putting a removed entry back into the users file revived the expiring keys that it had issued

**State:** fixed. **Found by:** a tester, by reading the code.

**How it showed.** They worked again until their own end.

**Cause.** A token names its grantor by a fingerprint of the entry, and nothing recorded that the entry was once gone.

**Fix.** A gateway notes when a grantor leaves its file, and refuses the keys that were issued before. It shares that in a note in the catalog, which a gateway reads before it serves, and then every 2 s. At first it read that only when its own file changed, and a tester paused one gateway while the entry was gone.
An entry can also be removed across a restart. So the note names the grantors that have issued keys, and a gateway that has just read its file takes those for removed that the file lacks, as of that reading.

| option that lost | why |
| --- | --- |
| record a removal when a key is refused for it | A new user's keys would end for good at a gateway whose file is a few seconds behind. |
| count a broken file's restrictions as removals | One slip of an editor would end every running job's keys. |
| a generation in each token, in place of a time | A gateway that had missed the removal, or is of 62376a93, would issue keys that others refuse for good. |
| record every grantor at a gateway's start | Each new store would commit something, though most entries never issue a key. |

**What is left.** A removal is forgotten if its gateway dies before the bucket takes the note, and the entry is back when it restarts. So is one that a restore or a salvage takes away with the note.
A key that 62376a93 issued is not covered if its entry is removed and put back only across restarts.

**Cost.** One commit when a grantor first issues a key, and one for each removal. A gateway that starts while the catalog cannot answer gives expiring keys 503 until it has read the note. A token has about 14 more characters. A gateway that starts with an outdated file ends the keys that the missing users had issued until then.

**Tests.** `TestAUserWhoIsPutBackRevivesNoExpiringKey` fails without the fix, and `TestNeitherAFileThatIsBehindNorABrokenOneEndsAKeyForGood` holds the first two rows above.
