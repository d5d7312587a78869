# A backup's `"to"` failed `mayfly usage`, and a link's mistyped user got no warning

**State:** fixed. **Found by:** testers of 62376a93.

**Cause.** One config file serves all commands, and `backup` and `usage` each have a flag `--to`, for a bucket and for a time. And nothing compared the links file with the users file.

**Fix.** `usage` passes over a `"to"` in the file that begins with a small letter. To pass over whatever is no time would let a mistyped date give a wrong bill, and to rename a flag would break scripts. A bucket whose name begins with a digit is still refused, and can be written as `s3://NAME`.
A gateway logs each name that a link admits and the users file lacks, once. It is no error, since either file may be rolled out first.

**Tests.** `TestUsageLeavesTheTargetOfABackupAloneInASharedConfigFile` in `cmd/mayfly`, and `TestAMistypedUserOfALinkIsLoggedOnce` in `internal/gateway`.
