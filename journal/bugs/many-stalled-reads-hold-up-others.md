# If the bucket stalls on dozens of objects that are being read, other cold reads wait too

**State:** open, but only beyond about 50 objects at once on one gateway. **Found by:** the fix of [one stalled object](stalled-object-fails-other-reads.md).

**How it showed.** In a test, beside 30 reads whose GETs got no answer, a cold read of a sound object waited for over 3 s. No answer is wrong.

**Cause.** A turn is known to be stuck only after 2 s, so the line passed about eight such reads in that time. They also fill the window of ranged GETs (`backing/inturn.go`), which has 32 for each core.
That looks like an outage, and other cold reads may then get 503.

**What was fixed.** While a turn is stuck and the bucket shows no sign of being slow, the line gives up to 256 turns. [The window lets each object pass](object-stalls-in-mid-answer.md) with ten requests, up to 512 in all.
`TestNoNumberOfStalledSegmentsHoldsUpOtherReads` in `internal/datapath` now passes.

**What is left.** Only a try tells a sound object from one that stalls, and each try holds a connection for 4 s. So any bound on connections is filled by enough of them, and without one an outage would take the gateway beyond its memory limit.

**Test.** `TestNoNumberOfObjectsThatStallKeepsTheWindowFromOthers` in `internal/backing`, which is expected to fail.

**What a user can do.** Leave the SDK's retries on. Stop the downloads that hang until the bucket has been mended.

**Cost.** While reads stall, a gateway may have up to 512 more GETs under way than its window allows, each with a connection, and up to 256 turns at once. Not measured.
