# Warming a copy of a pinned object ends or shortens the object's pin

**State:** open. **Found by:** a tester of the operator's tools, on the real programs.

**How it shows.** A copy shares its source's stripes, and a pin belongs to a stripe.

**Cause.** `warm` sets each stripe's pin to the request's time, also to none.

**A way to a fix.** Keep a pin for each prefix. Letting a warm only lengthen pins would break the documented way to end one.

**Expected to fail:** `TestWarmingACopyKeepsThePinOfItsSource`.
