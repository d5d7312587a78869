# One key's stalled requests shut a gateway

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 17,000 uploads that sent no body, or downloads that were not read, left no connection for other users.

**Cause.** Only strangers and idle connections made room.

**Fix.** When every connection has a request, the one whose client has kept it waiting longest is closed, if that is over 2 s. Time spent waiting for
the server does not count, so an honest crowd under one key keeps its places.

**Test.** `TestASilentClientMakesRoomButNotOneThatWaitsForTheServer` in `internal/cluster/network/connlimit` fails without the fix.

**Cost.** Each read and write looks at the clock, which was not measured. A full gateway may cut a very slow client.
