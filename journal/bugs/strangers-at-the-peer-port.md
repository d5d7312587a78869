# Strangers filled memory through the ports for nodes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 12,000 unfinished TLS handshakes took a gateway far past a limit of 512 MB. Members' ports were the same.

**Cause.** Nothing bounded handshakes.

**Fix.** `ListenForNodes` shakes hands itself, 256 at a time and for 5 s each, closes the oldest to make room, and hands only proven connections to
the server.

**Test.** `TestStrangersHandshakesMakeRoomAndNeverReachTheServer` in `internal/cluster/network` fails without the fix.

**Cost.** None expected, and none was measured.
