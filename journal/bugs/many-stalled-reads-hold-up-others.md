# If the bucket stalls on dozens of objects that are being read, other cold reads wait too

**State:** fixed. **Found by:** the fix of [one stalled object](stalled-object-fails-other-reads.md).

**How it showed.** In a test, beside 30 reads whose GETs got no answer, a cold read of a sound object waited for over 3 s. No answer is wrong.

**Cause.** A turn is known to be stuck only after 2 s, so the line passed about eight such reads in that time. They also fill the window of ranged GETs (`backing/inturn.go`), which has 32 for each core.
That looks like an outage, and other cold reads may then get 503.

**What was fixed.** While a turn is stuck and the bucket shows no sign of being slow, the line gives up to 256 turns. [The window lets each object pass](object-stalls-in-mid-answer.md) with ten requests, up to 512 in all.
`TestNoNumberOfStalledSegmentsHoldsUpOtherReads` in `internal/datapath` now passes.

Only a try tells a sound object from one that stalls, and each try held a connection for 4 s, so about 50 objects filled those 512 places too. Now a request that has passed, and has waited for a second,
makes room for one request of an object that has not been tried, and for the others if that is served. It then goes back into the line. The window's own requests never do, so an outage is noticed as soon as before.

Tries still take time. By arithmetic, a gateway gets through about 130 new objects a second, so a read that comes amid a thousand which all begin to stall at once waits some seconds.

**Test.** `TestNoNumberOfObjectsThatStallKeepsTheWindowFromOthers` in `internal/backing` fails without the fix. It has up to 800 objects.

**Cost.** While reads stall, a gateway may have up to 512 more GETs under way than its window allows, each with a connection, and up to 256 turns at once. Not measured.
