# The download of a deleted key breaks off if its gateways restart while its agent is paused

**State:** open. **Found by:** review of the fixes.

**How it showed.** It takes all three: the key is deleted or replaced, the agent is paused or cut off, and both gateways that hold its lease restart meanwhile. The download fails, and never yields other bytes.

**Cause.** Leases live in the gateways' memory, and a paused agent cannot renew them.

**Fix.** [Each fault alone is now survived](bug-bytes-collected-under-an-agent.md). For both together, leases would have to be written to the bucket as they are given, which was not built.

**What a user can do.** Do not replace or delete an object that is being downloaded. After a break, read the key again.

**Test.** `TestALeaseOutlastsARestartWhileItsAgentIsPaused` in `internal/store`, which is expected to fail.

**Cost.** None.
