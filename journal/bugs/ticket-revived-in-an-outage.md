# A gateway that started while the bucket was away accepted and prolonged an expired ticket

**State:** fixed. **Found by:** a tester.

**How it showed.** A ticket had expired, and got 403. The bucket was killed, and a gateway restarted. That gateway prolonged the ticket, which then read the object on every gateway.

**Cause.** A ticket ends by the earlier of the gateway's clock and the bucket's, and the latter was the zero time until the bucket had answered.

**Fix.** Until then the gateway's own clock decides.

**Test.** `TestATicketEndsOnAGatewayThatHasNotHeardTheBucketsTime` in `internal/s3api`, which fails without the fix.

**Cost.** Such a gateway ends tickets early if its clock is fast.
