# Restarts of the gateways could keep a vanished agent's garbage for ever

**State:** fixed. **Found by:** review.

**How it showed.** In a test, a lease of an hour was handed on once a minute, and never ended. Its deleted objects would have stayed in the bucket.

**Cause.** [A saved lease](lease-lost-in-a-pause.md) has its life rounded up to a step of five minutes. An heir that ended sooner handed on all that it had been given.

**Fix.** The step is 10 s (`store/leases.go`). A lease has no date, since clocks may differ, so each heir can still add that much.

**Test.** `TestRestartsDoNotProlongAnInheritedLeaseWithoutEnd` in `internal/store`, which fails without the fix.

**Cost.** While an agent with leases is silent, its gateways rewrite their record every 10 s. Nothing was measured.
