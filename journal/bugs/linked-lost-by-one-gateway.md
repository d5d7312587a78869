# A gateway that alone had lost a linked bucket kept getting agents' writes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Half of the keys could not be written through an agent, however often they were tried, though the other gateway had the bucket.

**Cause.** The status that agents poll said nothing of links.

**Fix.** A gateway whose link has failed its check asks the others to try the bucket. If one can, it tells agents that it is out of touch. If none can, it stays, so that a linked bucket's outage does not disturb the store's own.

**Test.** `TestLinkedBucketsOnAThirdPartyServer` in `test`, which fails without the fix.

**Cost.** Agents avoid such a gateway for all buckets, and give up the writes that it has.
