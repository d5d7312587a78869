# A heading that ends in a colon, and a stray `[]`, end all keys

**State:** open. **Found by:** a tester of [an earlier fix](parked-entry-keeps-its-rights.md), who did not write it.

**How it shows.** With the users file `// Our users:`, the untouched list, and then `[]`, every key is refused until the file is mended. Either slip alone costs nothing. `status` reports the file.

**Cause.** The comment passes for the list's name, and a named list counts only if it is alone. With `// disabled:`, the same text means that every key was put aside, and only the words differ.

**Not tried.** To read the words would be a guess. To disregard the comment would keep keys that were put aside.

**Test.** `TestAHeadingAndAnEmptyListEndNoKey` in `internal/s3api` is expected to fail.
