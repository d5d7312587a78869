# `--network-gbit NaN` was accepted, and broke the status

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A gateway started with it, and then could not encode its report.

**Cause.** Every comparison with NaN is false, so it passed the checks.

**Fix.** Gateways and agents refuse NaN and infinity in every flag that takes a fraction.

**Test.** `TestAFlagThatIsNoFiniteNumberIsRefused` in `internal/gateway`, which fails without the fix.

**Cost.** None expected, and none was measured.
