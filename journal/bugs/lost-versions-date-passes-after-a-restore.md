# After a restore, the date of a lost version passed for the restored one

**State:** fixed. **Found by:** a tester.

**How it showed.** A client had a key's second version, and a backup with the first was restored. The client's date got 304, and resumed its download into the older bytes.

**Cause.** The restored record still said that its key had held no other version.

**Fix.** That holds only for times after the catalog's last rebuild (`Version.mayHaveLostSuccessor`). Every way of turning history back ends in a rebuild, also a copy of the bucket that nobody has declared. The rebuild's time is the upper half of its `Opening`'s nonce, so nothing new is stored, and gateways and members of both releases agree on the head.

To clear `First` in each record was rejected: a backup would have to be rewritten as it is opened. A mark in the bucket would spare a rebuild that lost nothing, but would miss an undeclared copy.

**Cost.** After any rebuild, a time between an object's date and that rebuild gets 200 in `If-Modified-Since`, and 501 in `If-Unmodified-Since`. An object's own date passes as before. The time is the member's, so a clock that is behind by more than the restore took leaves a gap. A store that the earlier release restored gains nothing until its next rebuild.

**Test.** `TestATimeBeforeARebuildMayBeTheDateOfAVersionThatWasLost` in `internal/s3api`.
