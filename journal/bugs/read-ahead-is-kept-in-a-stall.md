# An agent kept its read-ahead for as long as a gateway stalled the download

**State:** fixed. **Found by:** the journal.

**How it showed.** This was an admitted gap. Without a cache, an agent may keep read-ahead for 2 s.

**Cause.** Only time spent waiting for the client was counted.

**Fix.** A block drops itself 1.8 s after its first bytes came, unless its turn has come. The download then takes the rest from one gateway, as for a
slow client, so that it wastes one window at most.

**Test.** `TestReadAheadIsNotKeptWhileAGatewayStallsTheDownload` in `internal/agent`, which fails without the fix.

**Cost.** A download of which one block lags 1.8 s behind a later one fetches up to 96 MiB twice, and is no longer spread over the gateways. That can
happen under a peak of load, and was not measured.
