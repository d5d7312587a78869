# With a bucket that takes over 2 s a request, a write on a new connection can get 503

**State:** open. **Found by:** a tester.

**How it showed.** At 2.2 s a request, a restarted gateway's first PUT got 503. At 1.7 s it succeeded.

**Cause.** An entry on a new connection waits for [the guard's](bug-bucket-changes-under-running-nodes.md) look, and so takes two trips. It has 5 s for both (`requestLimit` in `commitlog/hedge.go`).
With only the log and the guard, on a fake clock, such a commit succeeds at 2.4 s a request and fails at 2.6 s. At 3 s the next two failed as well. Why the real programs already fail at 2.2 s was not traced.

**What was tried.** [A look no longer counts as a stall](bug-guard-gives-up-on-a-slow-bucket.md), which was enough for a busy gateway at 2.2 s. A limit that follows the bucket's speed was not tried.

**What a user can do.** Repeat the write, as SDKs do. If the bucket stays at about 3 s a request, that may not help until it is faster.

**Test.** `TestAnEntryOnANewConnectionIsCommittedToASlowBucket` in `internal/metadata/identity`, at 2.6 s a request, which is expected to fail.
