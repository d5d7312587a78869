# An agent waits without a limit for a write's answer that a proxy holds back

**State:** open. **Found by:** the trial `repeated`, at 015f0f4 with the seed 387217296.

**How it shows.** A PUT through an agent hung until boto3 gave up after 60 s, where 30 s are promised. Nothing wrong took effect.
The trial's proxy holds an answer until the catalog has been rebuilt, and on full cores that took 92 s.

**Cause.** The agent gives a write up only if its gateway fails the probes, and those use other connections. A dead connection would be found by TCP, so this takes something between the two that keeps one alive.

**What would mend it.** A limit on the silence after a write's last byte. A gateway answers or sends spaces well within 30 s.

**Test.** `TestAWriteWhoseAnswerIsHeldBackEndsWithin30Seconds` in `internal/agent` is expected to fail.
