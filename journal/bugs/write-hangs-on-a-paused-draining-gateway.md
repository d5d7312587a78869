# An agent's writes hung on a gateway that was paused while it drained

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Ten of 16 writes had no answer after 45 s, though the other gateway was ready.

**Cause.** A draining gateway closed its port and its idle connections, so the agent could not probe it. A closed port therefore excused any silence,
for ever.

**Fix.** A draining gateway answers probes on the connection that it has, until it ends (`connlimit.Watch`). A port that is found closed after such a
probe has hung is no excuse, so the writes get 503 as on any paused gateway. If the agent has no connection to probe on, it gives up after 20 s.

**Test.** `TestAWriteOnAGatewayThatIsPausedWhileItDrainsIsAbandoned` in `internal/agent/route`, which fails without the fix.

**Cost.** A write that still runs 20 s after a gateway of an earlier version has closed its port gets 503, where it had 30 s to finish.
