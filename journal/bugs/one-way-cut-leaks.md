# The lab's `cut_in` let new connections through

**State:** fixed, in the lab and in the product. **Found by:** the first run with losses of power on one machine, seed 7301.

**How it showed.** A gateway that should have heard nothing reached the catalog every 3 s, and was ready for half a second. Agents gave it linked writes then, which failed long after the time that the checker allows.

**Cause.** Only the victim's own sockets can drop what is sent to it, and a new one has no filter until the next sweep. On busy cores that left time for a handshake and some calls. Other cuts are also enforced by the listener.

**Fix.** Listeners drop a deaf node's SYN. It could never have heard their answer.

**What it showed of the product.** Agents trusted a gateway again at its first good answer. So one whose link came and went got writes each time, and a linked one could wait 6 s for its 503. No episode plays that.
A gateway that returns twice within 30 s is now avoided for 10 s, if another is ready. Trouble that all gateways share does not count. To avoid it after a single fault would move its blocks' homes for longer at every restart.
`TestAGatewayWhoseLinkComesAndGoesIsAvoided` in `internal/agent/route` fails without that.

**Test.** `TestADeafNodeMakesNoNewConnection` in `lab/cluster/partition` fails without the fix.

**Cost.** None.
