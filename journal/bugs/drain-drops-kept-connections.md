# A drain failed requests on kept connections

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Of 64 clients that kept their connections busy while a gateway drained, 18 lost a request. An agent ended in the same way.

**Cause.** `http.Server.Shutdown` closes a connection as soon as it is idle, when a busy client's next request is already on its way.

**Fix.** Gateways and agents end through `connlimit.Run`. It closes the port, answers further requests with `Connection: close`, and closes the rest
only when no request is under way and no connection has been used for half a second. A client that wakes in that very instant still loses its request,
as with any HTTP server.

**Test.** `TestADrainTellsClientsToLeaveAndAnswersWatchersToItsEnd` in `internal/cluster/network/connlimit`, which fails with `Shutdown`.

**Cost.** A drain takes up to half a second longer.
