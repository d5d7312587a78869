# The lab's `cut_in` let new connections through

**State:** the lab's bug is fixed. What it showed of the product is open. **Found by:** the first run with losses of power on one machine, seed 7301.

**How it showed.** A gateway that should have heard nothing reached the catalog every 3 s, and was ready for half a second. Agents gave it linked writes then, which failed long after the time that the checker allows.

**Cause.** Only the victim's own sockets can drop what is sent to it, and a new one has no filter until the next sweep. On busy cores that left time for a handshake and some calls. Other cuts are also enforced by the listener.

**Fix.** Listeners drop a deaf node's SYN. It could never have heard their answer.

**What it showed of the product.** Agents trust a gateway again at its first good answer. So one whose link comes and goes gets writes each time, and a linked one can wait 6 s for its 503. No episode plays that. `TestAGatewayWhoseLinkComesAndGoesIsAvoided` is expected to fail.

**Test.** `TestADeafNodeMakesNoNewConnection` in `lab/cluster/partition` fails without the fix.

**Cost.** None.
