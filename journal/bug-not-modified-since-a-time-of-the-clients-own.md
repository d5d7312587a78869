# A client that quotes the time of its download can get a stale 304

**State:** open. **Found by:** review of ced245f.

**How it showed.** A client downloads a key at 12:00:05.2, the key is replaced at 12:00:05.8, and `If-Modified-Since: 12:00:05` gets 304. So does a write that was dated before the download and committed after it. No clock need be wrong. S3 answers the same.

**Cause.** That request is byte for byte the one of a client that holds the new version and quotes its `Last-Modified`.

**Fix.** [A wrong clock no longer widens this](bug-one-wrong-clock.md). The rest could be closed only by never answering 304 to a version's own date, which is what the header is for.

**What a user can do.** Quote `Last-Modified`, as `curl -R -z` does, or use `If-None-Match`.

**Test.** `TestAWriteInTheSecondOfADownloadIsModifiedSince` in `internal/object`, which is expected to fail.

**Cost.** None.
