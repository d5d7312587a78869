# A gateway whose writes to the bucket vanished stayed ready

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Its PUTs got no answer and its GETs did, so every write failed while `/readyz` said 200. A gateway that had lost the bucket and its peers stayed ready too.

**Cause.** Any answer counted as proof, and only a call to a peer could show that the loss was this gateway's alone.

**Fix.** Writes are counted apart. If some have begun and none is answered, the gateway probes with a write, and from the third check on only writes count. Gateways also say in the roster whether they have the bucket. One that has been without it for 7 s, while another has not said so, stands aside.

**Test.** `TestTheBucketIsLostIfWritesVanishThoughReadsAreAnswered`, which fails without the fix, and `TestAGatewayThatCannotAskGoesByTheRoster`, in `internal/gateway`.

**Cost.** One small PUT when no write has been answered for over a second.
