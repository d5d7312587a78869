# Just after an election, a write that had taken effect could get 503

**State:** fixed. **Found by:** the simulation, once its gateways read their entries back as real ones do.

**How it showed.** In three elections of thirteen, 4 of 2,000 commits failed with "this gateway does not find the entry".

**Cause.** The old leader applied an entry after the new one had read the head. The new one answered from the receipts, and named its older head. The gateway looked for its command only up to there.

**Fix.** A leader that answers from receipts reads the head with them (`commitlog/appender.go`).

**Test.** `TestAnElectionStallsEveryGatewayUnderThreeSeconds` in the simulation, which fails without the fix.

**Cost.** None.
