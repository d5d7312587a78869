# After a linked rename whose answer had no id, an open file's close gets ESTALE

**State:** open. **Found by:** a tester of the mount's fixes.

**How it shows.** A file of 9 MiB is open for appending, and is renamed while the answer is lost. The rename succeeds. What is written afterwards is refused at the close, although nobody else has touched the file.

**Cause.** The rename copies the file, which gets another ETag if it was in parts or is under a KMS key. A repeat's answer has no id, and nor has one that began after 10 s. The mount then takes the key's version for its own only if it has the ETag that it foresaw, because [an editor can carry the token over](mount-repeats-a-change.md) to other bytes.

**What is left to try.** The gateway can put the id into the body of a long answer. For a repeat, the mount could compare the checksums of the two versions.

**Test.** `TestALinkedRenameWithoutAnIdKeepsItsVersion` in `internal/mount` is expected to fail.
