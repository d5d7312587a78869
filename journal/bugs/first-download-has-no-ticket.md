# A new agent's first download broke off when its gateway died

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An agent that finds its key as AWS's tools do was sent a GET as soon as it listened. The download ended with its gateway, though
another was ready.

**Cause.** The GET named the ticket's holder before any gateway had told the agent who that is, so it got no ticket.

**Fix.** The holder is named for each attempt, which begins only once a gateway has answered a greeting.

**Test.** `TestTheFirstDownloadOfANewAgentHasATicket` in `internal/agent`, which fails without the fix.

**Cost.** None expected, and none was measured.
