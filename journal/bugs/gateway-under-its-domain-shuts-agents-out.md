# No agent could use a gateway that was advertised under its `--domain`

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** With `--domain mayfly.test --s3-advertise gw1.mayfly.test:9000`, agents answered 503.

**Cause.** Their own calls were read as requests for a bucket `gw1`.

**Fix.** Those calls carry a signed header that says what they are. To exempt the name would send the requests of a real bucket `gw1` to another. To refuse the flags would stop clusters that work without agents.

It was mended twice at first. The second fix went by the advertised name and the agent's name, which an agent also adds to its clients' requests. So it took a key under `_mayfly/` in a real bucket `gw1` for an agent's call, and is gone.

**Cost.** None. Agents of 505ead59 still fail so. One that gets its key from STS still needs a `--gateway` that names no bucket, such as the domain itself.

**Test.** `TestAnAgentReachesAGatewayWhoseNameLiesUnderItsDomain` in `internal/s3api` fails without the fix, and `TestAnAgentReachesAGatewayThatIsAdvertisedUnderItsDomain` with the second.
