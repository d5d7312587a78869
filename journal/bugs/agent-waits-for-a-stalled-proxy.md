# An agent had no limit if a proxy stopped taking a body

**State:** fixed. **Found by:** review of the limit on a held answer.

**How it showed.** The upload hung while its gateway went on answering probes.

**Cause.** Only reads from the gateway had a deadline.

**Fix.** Each write of the body has the same 28 s. The request then goes to another gateway.

**Test.** `TestAWriteWhoseBodyIsNoLongerTakenGoesElsewhere` in `internal/agent`, which fails without the fix.

**Cost.** A deadline is set and cleared for each piece of a body. Nothing was measured.
