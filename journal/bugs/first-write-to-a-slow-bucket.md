# With a bucket that took over 2 s a request, a write on a new connection could get 503

**State:** fixed. **Found by:** a tester.

**How it showed.** At 2.2 s a request, a restarted gateway's first PUT got 503. At 1.7 s it succeeded.

**Cause.** An entry on a new connection waits for [the guard's](bucket-changes-under-running-nodes.md) look, and so takes two trips. It had 5 s for both, and its commit 6.

**Fix.** An entry has 9 s. A commit has 6 s, and then as long again as the guard's latest look took, up to 9 s in all. So a bucket that was quick and falls silent gets writes refused as soon as before, and any other within 10 s.
A bucket that needs 4 s for a request counts as gone.

**Test.** `TestAnEntryOnANewConnectionIsCommittedToASlowBucket`, which fails without the fix, and `TestACommitIsRefusedInTimeWhenASlowBucketFallsSilent`, in `internal/metadata/identity`.
With real processes at 2.2 and at 3 s a request, three PUTs after an idle spell and three after a gateway's restart all succeeded, in 7 to 13 s each. At 2.2 s so did those of 11bfd11, so the tester's own case did not recur.

**Cost.** An entry that hangs is given up 4 s later. Not measured.
