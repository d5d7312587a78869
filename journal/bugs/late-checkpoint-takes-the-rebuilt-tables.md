# A late checkpoint deleted tables that rebuilt members were still downloading

**State:** fixed. **Found by:** a tester of the members, who did not write the code.

**How it showed.** A gateway was paused before it published a checkpoint. The members restarted, and opened the one before. The gateway went on, and deleted the tables that its own had replaced. Their keys got 503 from then on.

**Cause.** A draft says whether a member is still downloading, and this one was older than the members. A download never turned to a newer checkpoint.

**Fix.** A member gives up its identity if it lacks a part of a table that the newest checkpoint does without, and no other member has whole tables. So they rebuild from that checkpoint.

**Options.** The gateway could ask the members just before it deletes, but can be paused after that too. Swapping tables under a serving catalog would need the log replayed beside new commits.

**Cost.** One more rebuild, in that case only.

**Test.** `TestMembersTurnToALateCheckpointThatHasReplacedWhatTheyLack` in `test`.
