# A client whose clock is behind can be refused a key that another machine has just written

**State:** a limit. **Found by:** a tester.

**How it showed.** Behind nginx, a machine whose clock was 60 s behind got 503 through all of boto3's retries, when it deleted what another had just
written with the same access key. Without nginx, the JavaScript SDK fails at once with a stream, which it never repeats. No answer is wrong, and
nothing changes.

**Cause.** Such a request looks like [one that was given up and came late](late-write-of-a-direct-client.md). A client shows that it is only its
clock by reading the refusal and trying again on the same connection. nginx opens a new one for each request.

**Fix.** None. One could take a second attempt with the same lag for proof, on any connection. But a proxy that holds every request for a minute
delivers exactly that, after its client has given up both attempts and made a later call. That would trade a refusal for lost data.

**Test.** `TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock` in `internal/s3api` holds the store to the refusal. `TestASlowClockSucceedsOnNewConnectionsOnceItHasReachedTheOtherWrite` shows its end.

**Cost.** None.

**What a user can do.** Keep clocks within a second, give each machine its own access key, or use an agent.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible while the date of a signature stops late writes. But S3 does not refuse this request, so it is that rule's price, and no limit of every store.

**A limit.** An engineer of the commit log, who did not write this, checked the argument, and it now stands in [the limits](../../docs/limits.md). The expected failure had sent the very requests that the first test above demands be refused.
