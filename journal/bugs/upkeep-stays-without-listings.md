# A gateway whose listings alone fail keeps the upkeep

**State:** open. **Found by:** a tester. After 80 s no garbage had been collected and a lost log object was not repaired, although the other gateway was sound.

**Cause.** The roster passes a gateway over only if it has lost the bucket, and answered reads and writes outweigh failed listings. Collection, repair and checkpoints all begin with a listing.

**A fix that is left to try.** Let a gateway whose upkeep has failed for some rounds yield that role. There was no time for that.

**Test.** `TestAGatewayWhoseListingsAloneFailHasLostTheBucket`, which is expected to fail.
