# A backup exited with 0 though it knew that it might lack a write which 505ead59 had cancelled

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Real nodes of 505ead59 had [their race](late-entry-cancels-an-acknowledged-write.md), so that a key was served new and logged old. The new program took a backup before the upgrade, and exited with 0.
One line on stderr named the key. An export of that backup, and the store that was opened from it, gave the old version with no sign of doubt.

**Cause.** The backup only logged what a rebuild acts on. Its checkpoint then dropped the entries that showed it.

**Fix.** The backup's view applies the entries that a rebuild would log (`View.KeepAside`). So the key is in doubt in the backup, with its candidates. The run finishes, and exits with 1.

| option | why not |
| --- | --- |
| refuse the backup | The sign can be false, and the operator would have to upgrade without a backup of all the other keys. |
| read the key from the members' tables | They may be at another moment than the log, and the backup reads nothing else from them. |

**Test.** `TestABackupOfANamelessLogHasTheKeysOfCancelledWritesInDoubt` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** None, unless the log has such a write.
