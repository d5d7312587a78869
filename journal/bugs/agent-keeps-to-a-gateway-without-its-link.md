# An agent kept sending linked writes to the one gateway that could not serve the link

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** Half of all keys got 503 for as long as the fault lasted. One gateway was cut from a bucket whose credentials were for one prefix, or had a slip in its file of links.

**Cause.** A gateway warns agents if another reaches a link that it has lost. The other took the 403 to its HeadBucket for no answer, and a hidden link did not count as lost.

**Fix.** A denial counts as an answer unless the link is shut out, and a hidden link as lost (`Set.Failing`).

**Cost.** Agents avoid a gateway with such a slip for all buckets, while another has the link.

**Tests.** `TestCredentialsForOnePrefixReachTheirBucketAndRevokedOnesDoNot`, which fails without the fix, and `TestALinkThatABrokenFileHidesCountsAsFailing` in `internal/linked`.
