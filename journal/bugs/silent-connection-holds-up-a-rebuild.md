# One silent connection to a member's client port held up a rebuild for two minutes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Two members were killed and one restarted. The third had a connection on which nothing had been sent, and service returned after 121 s.

**Cause.** A member stops its old server before it founds an epoch, and gRPC's stop waits for handshakes, for up to 120 s.

**Fix.** A handshake has 3 s.

**Test.** `TestASilentConnectionDoesNotKeepAMemberFromStopping` in `internal/metadata/etcdnode`, which fails without the fix.

**Cost.** None expected, not measured.
