# An export replaced an object of an earlier release that somebody had moved

**State:** fixed. **Found by:** a tester of [an earlier fix](export-replaces-anothers-object.md), on the real programs.

**How it showed.** Release 62376a93 exported `draft`. Somebody moved that to `final` in the destination. The store later got its own `final`, and the next export destroyed the only copy of the draft.

**Cause.** Origins and marks of that release do not name their key. Nor did the date of a file, by which an export knows its own where there are no extended attributes.

**Fix.** A file's date now stands for its key too. For what an earlier release wrote, the store is asked instead. If the key's version replaced nothing, the export leaves the object alone, and names the key.
Otherwise two histories look alike once the log has been trimmed: the object is the key's own earlier version, or it was moved to a key that has since been overwritten. The export then copies it under `.mayfly-replaced/`, replaces it, and says so.

| option | why not |
| --- | --- |
| Trust no origin without a key | Every repeated export would exit with 1 after the upgrade, and `--overwrite` also replaces other people's edits |
| Look for the origin's version under another key | It shows nothing once that key has been deleted or overwritten |

**Cost.** One copy for each such object that is out of date, once, and its storage until somebody deletes it. `--overwrite` is needed once for one of over 5 GiB, and for one whose key was deleted and written again long afterwards.

**Tests.** `TestNoObjectOfAnEarlierReleaseIsLostThoughItWasMoved`, `TestNoFileOfAnEarlierReleaseIsLostThoughItWasMoved` and `TestAMovedFileIsSparedWithoutExtendedAttributes` in `internal/export`.
