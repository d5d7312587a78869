# A mount's close in a linked bucket undid a grant, or an identical write

**State:** fixed, as far as S3 allows. **Found by:** the author of the mount's ids, by reading.

**How it showed.** Somebody took a grant away directly in the bucket while a file was being written, and the close brought it back. Or a program wrote the same bytes twice in one second, a mount opened the file in between, and its close overwrote the second write without ESTALE.

**Cause.** A linked version's id has neither its grants nor anything finer than a second.

**Fix.** A PUT, a Complete, a copy onto itself and a rename that carry grants over now look at them again under the key's lock, as they do for tags. The mount then catches up, and publishes with the new grants.
And a gateway says for how long an identical write could still get a version's id. A mount waits that long before it opens the file for writing, and looks at the key again. Any later write then has a later date.

**What stays.** S3 takes no condition on grants, and forgets the old ones at the overwrite. So a direct change between that last look and the request's arrival can be neither stopped nor seen.
The mount does not wait for a version that a mount wrote, or every append would take 2 s. Only a copy of that very write has the same metadata. Nor does it wait twice, or a key that is rewritten every second could never be opened.

**Cost.** One more GET for each such change, beside a HEAD that it makes anyway. An open for writing waits up to 2 s if another program has just written the file.

**Tests.** `TestNoChangeThatKeepsALinkedObjectsGrantsUndoesARevocation` and `TestALinkedIdSaysForHowLongAnIdenticalWriteCouldShareIt` in `internal/s3api`, and `identicalWriteOfOneSecond` in `test/mount`.
