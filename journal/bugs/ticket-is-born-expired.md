# Between gateways whose clocks were 20 minutes apart, no download could be resumed

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** One gateway was ten minutes behind, and the other ten ahead. When the first was killed, its downloads broke off.

**Cause.** A ticket lasts 15 minutes. It was dated by one gateway's clock, and judged by another's.

**Fix.** The bucket's clock is the common witness. A ticket is dated by the later of the gateway's clock and the bucket's, and judged by the earlier.

**Test.** `TestATicketIsGoodOnAGatewayWhoseClockIsFarFromItsIssuers` in `internal/s3api`, which fails without the fix.

**Cost.** A gateway whose clock is ahead honours a ticket until the bucket's clock, too, has passed its end.
