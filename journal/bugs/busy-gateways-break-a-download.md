# A download through an agent broke off if the gateways were busy for 5 s

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** One gateway died while the other answered SlowDown, and downloads that had begun were cut short.

**Cause.** A gateway refused the rest of a download as it would a new read. The agent took each refusal for no answer, and gave up after 5 s as if no
gateway could be reached.

**Fix.** A resumption beyond a ticket's first byte has `Intent.Begun`: a long line for memory does not refuse it, and it has a begun download's head
start at a slow bucket. The agent's 5 s count from the last refusal, so it asks for the 25 s that any search may take.

**Test.** `TestADownloadThatHasBegunOutwaitsBusyGatewaysButNotAbsentOnes` in `internal/agent/route`, and
`TestALongLineForMemoryRefusesOnlyReadsThatHaveNotBegun` in `internal/datapath`. Both fail without the fix.

**Cost.** A download that no gateway can continue, as in an outage of the bucket, now stalls for 25 s before it breaks. It still does break then,
since no request may hang for 30 s.
