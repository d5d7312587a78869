# A revoked agent's polls were logged as GetObject

**State:** fixed. **Found by:** the journal.

**How it showed.** The access log had two refused reads a second from such an agent.

**Cause.** An agent's call was named only after its signature had passed.

**Fix.** It is named first, and a poll is `PollStatus`.

**Test.** `TestARefusedPollIsLoggedAsAPoll` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, and none was measured.
