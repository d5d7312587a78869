# An agent waits without a limit for a write's answer that a proxy holds back

**State:** fixed. **Found by:** the trial `repeated`, at 015f0f4 with the seed 387217296.

**How it shows.** A PUT through an agent hung until boto3 gave up after 60 s, where 30 s are promised. Nothing wrong took effect.
The trial's proxy holds an answer until the catalog has been rebuilt, and on full cores that took 92 s.

**Cause.** The agent gives a write up only if its gateway fails the probes, and those use other connections. A dead connection would be found by TCP, so this takes something between the two that keeps one alive.

**Fix.** The agent answers 503 if the gateway is silent for 28 s after a write's last byte, or before its 100 Continue (`agent/silence.go`). A gateway gives up after 27 s, or shows life.
A proxy that stops taking a body in the middle is not covered: the client's own write then times out.

**Test.** `TestAWriteWhoseAnswerIsHeldBackEndsWithin30Seconds` in `internal/agent` fails without the fix.

**Cost.** A few more deadlines are set for each write. Not measured.
