# If a host answers but its instances cannot reach the gateways, their slots stay with it

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** Reads of their stripes go to the bucket for as long as that lasts.

**Cause.** `Hosts.offers` prefers the host that runs a copy of the slot, also when the owner has just given that copy up.

**A way to a fix.** Shun a host whose instance the same owner adopts a second time.

**Expected to fail:** `TestASlotLeavesAHostWhoseInstanceWasGivenUp`.
