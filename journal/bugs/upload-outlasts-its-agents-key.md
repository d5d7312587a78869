# An upload got 503 after its last byte if it outlasted the key that its agent had signed it with

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** With `--trust-local` and keys of 10 s, uploads that took 12 s got 503 if the agent could not repeat them. It had had a new key all along.

**Cause.** [A key's end is judged at the commit](rights-outlast-their-removal.md).

**Fix.** An agent names itself in what it signs. A gateway remembers the latest key of each agent's probes, and judges the end of that one, if it has the same origin and limits (`renewedSession`).
To exempt agents' writes would let anybody pass for one. A signed reply to the gateway's last question would need a new protocol.

**Cost.** Up to 8,192 keys in a gateway's memory.

**Test.** `TestAnAgentsWriteOutlastsItsKeyOnlyIfThatAgentHasRenewedIt` in `internal/s3api` fails without the fix.
