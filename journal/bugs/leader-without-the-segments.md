# A leader that reached the log but not the segments went on leading, and writes got 503

**State:** fixed. **Found by:** a tester.

**How it showed.** The leader was cut off from the second of two servers, or refused the reading of segments. Half of all PUTs, or all, got 503 for as long as that lasted, and `status` passed.

**Cause.** Since writes wait for the leader to find their segments, it needs every server. But its trial of the bucket touched only the log, and any answered write cleared it.

**Fix.** A trial also asks each server for a segment (`handover/segments.go`). A search that is late raises a doubt unless such a look passes, and only a look that passes clears the leader.

**Test.** `TestALeaderThatReachesTheLogButNotTheSegmentsHandsOver` in `internal/metadata/etcdnode/handover`, which fails without the fix.

**Cost.** One HEAD on each server in each trial, and after a late search. While a further server is away for everybody, no member passes a trial, so the leadership is not handed on for any other reason.
