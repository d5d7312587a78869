# `usage` billed storage twice for a gateway's pause, and not at all for an outage

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** With the leading gateway paused for 30 s, 45 s were billed as 74. With all gateways stopped for 30 s, 49 s were billed as 16.

**Cause.** Each gateway logs the time since its own last line, and the report added those up.

**Fix.** The report puts the lines of all logs in order, and counts each for the time since the one before (`audit/spans.go`). That mends earlier logs too. A gateway cannot know whether another logged its pause, so a fix there would guess.
The total is corrected exactly, and the buckets' shares in proportion, since keeping each bucket's lines could take gigabytes.
A tester of this fix showed that an outage was then billed to users who had stored nothing yet. So a gap now goes to the buckets of the line that ends it.

**Test.** `TestEachSecondOfStorageIsBilledOnce` in `internal/admin/audit` fails without the fix.

**Cost.** Logs of two separate periods are billed for the storage in between too.
