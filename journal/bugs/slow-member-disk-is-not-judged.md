# A member with a slow disk kept the leadership

**State:** fixed. **Found by:** the project's own journal.

**Cause.** A member timed only small calls to its peers, which touch no disk. Every commit waits for the leader's.

**Fix.** Each of those calls begins with a write of one byte to the member's directory. A member that stands out then hands the leadership on, as one with a slow processor does.

**Cost.** About 20 such writes a second, none of them synced.

**Test.** `TestAMemberWhoseDiskIsSlowJudgesItselfSlow` in `internal/metadata/etcdnode`.
