# A modest writer gets SlowDown beside a flood

**State:** fixed. **Found by:** a tester of overload, who did not write the code.

**How it showed.** One writer of 8 MB got SlowDown beside another user's 60 writers, half of them slow, on a gateway with one core. One run of that load did not show it to me. A model does: the flood's first uploads take 10 s, and the modest write is refused after 4.

**Cause.** The gate serves the modest user first, but cannot take back turns. It refused whoever had waited 4 s at a slow bucket, whatever their share. The same wait counted against that user when the gateway chose whom to shed.

**Fix.** A user who wants under half of its share of all that is held or wanted is exempt from both. It waits for up to 22 s, like work that has begun.
Comparing with a share of the gate's limit was not chosen: hundreds of users with one write each would all be exempt, and nothing would be shed.

**Cost.** One pass over the lines for each refusal, and every 50 ms on a full gateway.

**Test.** `TestAModestWriterIsNotRefusedForTheWaitThatAFloodHasCaused` in `internal/datapath/admission`.
