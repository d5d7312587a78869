# With a bucket that took over 2 s a request, no gateway became ready

**State:** fixed, but for the cost below. **Found by:** a tester, before any release had it.

**How it showed.** At 2.2 s a request, a restarted gateway stayed unready, and a running one failed a quarter of its PUTs.

**Cause.** A request on a new connection waits for [the guard's](bucket-changes-under-running-nodes.md) look, and both had to fit in the 4 s that mean a stall. Giving up closed the idle connections, so the next was new too. A look also vouched for only a second from its beginning, so each slower answer waited for another. And the leader had 3 s for the two trips of [a proof](copy-of-the-bucket.md).

**Fix.** A look that passes counts as the request's progress, and it vouches for a second plus the time that a look takes. The limit on a starting gateway's proof doubles after each failure, up to 12 s, and later proofs have 12 s.

**Test.** `TestTheWaitForALookIsNoStall` and `TestASlowAnswerNeedsNoLookAfterIt` in `internal/metadata/identity`, which fail without the fix. The proof's limit was checked only by the tester's script.

**Cost.** A request that hangs on a new connection is given up later, by the time of one look. Behind a proxy, a change of bucket during a slow request can go unnoticed for as much longer. An entry on a new connection still takes two trips. In the tester's cases at 2.2 s a request, a busy gateway now acknowledged all 35 PUTs. A restarted one became ready after 47 s, but [its first PUT got 503](first-write-to-a-slow-bucket.md). At 1.7 s that succeeded.
