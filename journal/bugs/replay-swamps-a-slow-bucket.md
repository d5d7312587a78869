# The replay of a long log swamps a bucket that queues its requests

**State:** fixed. **Found by:** the trials `levels` and `backup`, on cores that were full.

**How it shows.** Rebuilds took 67 s or did not end within minutes, and three backups gave up with `log/N: context deadline exceeded`. No answer was wrong.
On a fake clock, a bucket that serves 150 requests a second could send both copies of 1,200 entries in 16 s. The replay took 42 s.

**Cause.** `history.Fetch` asks for 512 objects at once, and sends each request again after 250 ms, several times over. A bucket that is merely full thus gets five times the work.
One request that runs out of its 5 s then throws away its whole batch. S3 answers or refuses at once, so this needs another server, or a starved machine.

**Fix.** A replay sends a request again only once the bucket has fallen quiet, and sizes each batch by the time that the last took (`rebuild/pace.go`). It now takes 17.5 s, and 62 s where the bucket needs 60.
A window that shrinks whenever answers are late was not built: it would also throttle a bucket that is merely far away.

**Test.** `TestALongLogIsReplayedFromABucketThatQueuesItsRequests` in `internal/metadata/commitlog`.

**Salvage** still gave up at the first read of the log that timed out. A tester of the operator's tools saw that in three tries of five, at about 2 s a request. Each read is now repeated for a minute (`TestSalvageOutlastsAReadThatTimesOut`).
