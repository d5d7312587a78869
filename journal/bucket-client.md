Stands

# The bucket client: no hidden retries, and no deadlines

**Problem.** The SDK's defaults are wrong for a store in three ways. These were reasoned, not measured.

- It retries by itself. A conditional create whose reply was lost is sent again, meets its own object, and reports
  "exists", as if a rival had won. So `backing.S3` sends once, and says whether a write's fate is known. `WithRetry` is
  a wrapper, which repeats a create only after SlowDown, and never turns an unknown fate into a definite refusal.
- It waits for ever on a silent connection, while writes must be refused within 10 s of an outage. A deadline cannot
  tell that from a slow transfer, and TCP's own timers miss a proxy that acknowledges and drops. So a request is
  abandoned after 4 s without progress, and the idle connections are dropped with it. Two attempts fit in 10 s.
- `net/http` may go on reading a request's body after the call has returned. Segments are sent from pooled buffers
  without a copy, so a cancelled request could have finished with another object's bytes. The buffers are lent behind a
  lock, and taken back before `Put` returns.

**Silence is not always a stall.** I had assumed that a slow bucket would show as slow sending. It does not: a segment
of a few MB vanishes whole into socket buffers, and the wait that follows looks like an outage. The client then
abandoned and resent nearly everything. The test: `mayfly up`, the fault `{"role": "backing", "action": "throttle",
"total_mb_s": 20}`, and 40 boto3 threads putting 30 MiB objects through one gateway for 60 s, with no retries. One run
each, on a busy machine:

| a large upload may be silent for | uploads abandoned as stalled | bandwidth that became acknowledged writes |
| --- | --- | --- |
| 4 s (one burst of 40 writes only) | not counted apart | 0 % |
| 14 s, while the bucket answers a HEAD | 141 | 25 % |
| 28 s, likewise | 0 | 64 % |
| 4 s, and 2 s more for each 4 MiB outstanding, up to 24 s, likewise | 0 | 58 % |

With a flat 28 s a single hung upload would hold its client that long, so the last came next. It has since given way to
`pulse.go`, which keeps the 28 s and asks for evidence instead: an upload is hung if a later one of like size was quick,
or if it is alone and the last was quick. The bucket is dead once nothing, a signed HEAD included, has been answered for
5 s, and a write is then not repeated. What was missing from 100 % was lost above this client: see
[admission control](admission-control.md).

**Another mistake.** `WithRetry` first repeated a whole `Delete`. The conformance suite, run against the stand-in, deleted
1,005 keys under one prefix and never finished: the first thousand used up the rate limit, the last five got SlowDown,
and each retry began with the first thousand again. The in-memory fake has no limit, and had passed. Each request is
now retried by itself.

**Testing the bucket at start.** Some S3 look-alikes accept `If-None-Match` and ignore it, which would lose commits
silently. Testing before anything else starts is simplest, but a gateway that restarts in an outage would then not even
answer 503. So everything starts at once, only creates wait for the verdict, and a failed test ends the process.
