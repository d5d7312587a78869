# Nobody could be taken off a link after a hung read, a lost profile or a deleted file

**State:** fixed. **Found by:** a tester of shared stores, who did not write the code.

**How it showed.** A reader still read 30 s after leaving a sound file of links, if one earlier read of it had hung, or if the link's AWS profile had been renamed. With the file deleted, access lasted for all of the 600 s that were watched.

**Cause.** The links file had a follower of its own, without [the users file's time limits](hung-read-of-the-users-file.md). Any change built its link anew, which read AWS's files without a limit, and if that failed nothing changed.

**Fix.** `base/rightsfile` follows both files. A link's users and readers change in place, so revoking waits for nothing and cannot fail. Reading a profile has the same 5 s as reading the file.
After five minutes without the file every link answers 503. It keeps its name, so its objects do not seem to be absent.

Loading a profile only when the link is first used was weighed. A file that names a missing profile would then have granted its other new rights.

**Cost.** A change of readers no longer reads the link's profile again.

**Tests.** `TestReadersAreRevokedWhateverBecomesOfAProfile` and `TestLinksOutlastAMissingFileForMinutesOnly` in `internal/linked` fail without the fix. `TestAHungReadOfTheUsersFileIsReportedAndLeftBehind` in `internal/s3api` holds the one follower to its limit.
