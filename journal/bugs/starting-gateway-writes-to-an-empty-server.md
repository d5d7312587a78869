# A starting gateway acknowledged writes to a further server that had come up empty

**State:** fixed. **Found by:** a tester.

**How it showed.** The second server of `--backing-endpoint` came back without its disk, and a gateway started. For half a second it acknowledged PUTs whose segments went there. They were unreadable once the disk was back.

**Cause.** [The guard](bucket-changes-under-running-nodes.md) asks for a further server's label only after the gateway's proof. The looks that the proof had caused asked for none, and still vouched for requests.

**Fix.** `Way.Label` has the guard look again at each further server before the gateway may write.

**Test.** `TestAStartingGatewayWritesNothingToAServerThatCameUpEmpty` in `internal/metadata/identity`, which fails without the fix.

**Cost.** One GET for each further server at a gateway's start.
