# Without hard links, members started and then rebuilt every 8 s

**State:** fixed. **Found by:** a tester of the members, who did not write the code.

**How it showed.** On a file system like exFAT, the first checkpoint failed the tables of one member after another, for good.

**Cause.** Pebble freezes tables by linking them. Otherwise it copies them, which a table that is still being downloaded does not allow.

**Fix.** A member tries a link at its start, and exits with the reason.

**Options.** Allowing the copy would download and write the whole catalog for each checkpoint, and need twice the disk.

**Cost.** None.

**Test.** `TestAMemberDoesNotStartWithoutHardLinks` in `internal/metadata/etcdnode`.
