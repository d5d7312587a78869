# The replay of a long log swamps a bucket that queues its requests

**State:** open. **Found by:** the trials `levels` and `backup`, on cores that were full.

**How it shows.** Rebuilds took 67 s or did not end within minutes, and three backups gave up with `log/N: context deadline exceeded`. No answer was wrong.
On a fake clock, a bucket that serves 150 requests a second could send both copies of 600 entries in 8 s. The replay takes 42 s.

**Cause.** `history.Fetch` asks for 512 objects at once, and sends each request again after 250 ms, several times over. A bucket that is merely full thus gets five times the work.
One request that runs out of its 5 s then throws away its whole batch. S3 answers or refuses at once, so this needs another server, or a starved machine.

**What would mend it.** Fewer requests at once when they come late, and a hedge that follows their usual time.

**Test.** `TestALongLogIsReplayedFromABucketThatQueuesItsRequests` in `internal/metadata/commitlog` is expected to fail.
