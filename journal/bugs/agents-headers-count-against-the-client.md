# An agent's own headers counted against its client's 8 KiB

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** A PUT whose headers were just under the limit got 200 from a gateway, and 400 through an agent.

**Cause.** The gateway added up all headers.

**Fix.** It leaves out those of the agents' protocol, and the signature if an agent made it. The server's 32 KiB still bound them all.

**Test.** `TestAnAgentsOwnHeadersDoNotCountAgainstItsClient` in `internal/agent`, which fails without the fix.

**Cost.** None was measured.
