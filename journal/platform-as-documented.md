Stands

# The platform as AWS documents it

## The problem

The first stand-in for Lambda was kinder than AWS's own documents in four ways. It let a function be called without
limit, discarded a copy that exited, never lost a flow silently, and never let a function go inactive. `d6147a2` corrects
all four, and adds the profile `rough` ([docs/testing/lab.md](../docs/testing/lab.md#the-stand-ins)). Three tests on a real cluster under
`rough` then failed. One run each, with the store of `d6147a2` and with the fixes below:

    go test ./test -run 'ReadMoreOften|FlowsVanishing|NoFalseDeaths' -v

| | before | after |
| --- | --- | --- |
| one object read 40 times in a row | 51 % of bytes from memory | passes, at 85 % or more |
| every instance's flows vanish | still reading from the bucket after 20 s | memory serves again after 0.7 s |
| every instance is duplicated, and 150 calls or more land on the duplicates | 135 exits, 3 false deaths | none of either |

## Ten calls a second

A gateway took the limit's 429 for an outage, and remembered it for half a second. But the function takes another call within
100 ms, and the bucket needs about as long. So the gateway now tries again every 16 ms. A 429 for the account as a whole is
not retried by readers, and no longer counts against the instance.

That leaves the question of when an idle instance should stay awake until it may be called again. `6b9388b` has four rules,
chosen by the variable `TRIAL`. These are **single short runs on a shared machine**: trust the bills, and read the waits
(median / p99, in ms, from about 150 and 45 reads) as rough. The load is `peak` at two fifths of its size:

    TRIAL='gap 80 8' bin/mayfly bench peak --against none --mix 10MB=25,100MB=75 --read-rate 400MB --write-rate 96MB \
        --hot 3GB --duration 30s --up='--profile=rough --max-instances=80'

| under `rough`, an idle instance stays | 10 MB | 100 MB | from memory | GB-s per GB |
| --- | --- | --- | --- | --- |
| (before: a 429 is an outage) | 84 / 982 | 152 / 1,111 | 17 % | 25.6 |
| never (`none`) | 32 / 102 | 95 / 142 | 100 % | 22.5 |
| if this call's caller was refused first (`flag`) | 28 / 103 | 82 / 204 | 100 % | 40.9 |
| for 6 ms (`linger 6`) | 32 / 101 | 87 / 147 | 100 % | 28.7 |
| if its gaps average under 80 ms (`gap 80 8`) | 32 / 112 | 85 / 155 | 100 % | 23.0 |
| always (`always`) | 23 / 47 | 64 / 151 | 99 % | 89.0 |
| **if its gaps are short and it has credit** (`af8ef83`) | 35 / 100 | 87 / 191 | 100 % | 27.4 |
| (before, under `aws`) | 26 / 47 | 68 / 97 | 100 % | 24.0 |

Waiting is nearly the whole cure. Only staying awake always brings small reads back to their wait under `aws`, at four times
the bill. The other rules show no gain on this traffic. They matter for one object that is read again and again, with no
gateway cache (`--mix 10MB=1 --hot 10MB --write-rate 0 --streams 1`), where the limit bites under `aws` too:

| | one client in a loop, `aws` | the same, `rough` | 20 reads a second at random, `rough` |
| --- | --- | --- | --- |
| never | 90 / 111 ms, 19 GB-s | 90 / 131 ms, 19 GB-s | 61 / 123 ms, 9 GB-s |
| gaps under 40 ms | 26 / 52 ms, 33 GB-s | 89 / 126 ms, 22 GB-s | 55 / 111 ms, 8 GB-s |
| gaps under 80 ms | 13 / 22 ms, 24 GB-s | 14 / 42 ms, 25 GB-s | 23 / 110 ms, 45 GB-s |
| **gaps under 80 ms, with credit** | 13 / 22 ms, 25 GB-s | 13 / 24 ms, 25 GB-s | 54 / 126 ms, 12 GB-s |

(The last row is of a draft that earned four tenths of its working time, and nothing for a refused call.)

A threshold of 40 ms seldom starts, because a sleeping instance's gaps include the wait for the other holders. One of 80 ms
starts, but has no bound: at Larkspur's peak an instance is wanted about nine times a second, which is close to it. The
credit is that bound. It gives up the gain at 20 random reads a second, which had cost five times the bill.
[`function/demand.go`](../internal/fleet/function/demand.go) states the rule.

**What it costs.** Under `rough` the rule adds a fifth to the bill of `peak`, for no gain that those runs can show. With the
same load on 48 instances it added a quarter (23.9 to 30.3), and took 9 to 25 ms off the medians. The retries are free, but
under `rough` they double the calls that count against the account's limit: 845 refused for 814 that ran, for each GB. A fleet
at that limit under `aws` would need twice the quota under `rough`. Telling gateways when a function can be called again
would save them, but a frozen instance can tell nobody, and telling all gateways before each sleep was not tried.

## Duplicates

A copy that exits is reset, so exiting only made the next call that landed on it as slow as a cold start, and two such
calls in a row passed for a death. Now the other copy says who it is, and the gateway invokes again. Death takes one miss
after a closed socket, or twelve in a row. [`link/copies.go`](../internal/fleet/link/copies.go) explains it.

- A flat twelve was the first version. The pool's test of random histories then found a slot with five copies, which was given
  up for dead in about one probe of fifteen. It is now twelve for each other copy seen.
- A silent death costs twelve calls, not two. By calculation it is believed after 0.4 s under `aws` and 1.3 s under `rough`,
  where two cold starts took 0.35 s.
- Trusting a copy that says "I was started by this very call" would be quicker. It was not built, because Lambda also starts
  copies beside a live one: that is where duplicates come from.
- Every call that lands on a duplicate keeps it warm, so they would pile up. The owner therefore rests the slot
  ([`pool/duplicates.go`](../internal/fleet/pool/duplicates.go)), one slot in sixteen at a time. A pool whose floor is its cap
  rests none. Updating the function would also remove both copies, but gateways have no right to the control plane.

## Flows that vanish

The gateway closed a silent socket only after 1.5 s, and every reader had left for the bucket after 100 ms. Having the
gateway remember across readers would cure the simple case. But while another gateway keeps the instance awake, this one
cannot invoke it, and so cannot ask for a new socket. So the instance decides: it dials again if its caller's hold has not
come within 250 ms, or if any gateway has been silent for 3 s of one invocation.

## Refills, and inactive functions

An instance now keeps its connections to the bucket for 15 s, and a DNS answer for 30 s. Fourteen refills, four of them of
parity, open three connections in the test, where they opened one for each of their 22 requests. The lab has no DNS
server, so the queries are counted only in a unit test. A storm that reaches 1,000 instances which have not refilled lately
still makes one lookup for each.

The owner of a shard in use calls one vacant slot every 15 minutes, so no function goes 14 days without a call. A store with
no traffic at all makes none, since it must cost nothing. When traffic returns, an inactive function counts against its own
slot and not against the platform, so the pool starts the return of all its slots at once. No test plays those 14 days on a
real cluster.

## A second reading of the documentation

Five more differences turned up. None of the fixes has run on AWS.

**Functions' states** (Lambda's guide, "Lambda function states"). Lambda accepts a function and may fail it later, so `provision` exited with 0 for a fleet that could not run. It now reads
each function that it changed once more. That is a second pass, because waiting in the first would hold a worker for the minutes that a subnet's first function takes. It costs a fourth call for each
function. The guide says that a failed function must be deleted and made anew, so the next run does that. The first version looked at a function while it was still pending, and would then have repeated
a refused update for ten minutes if it failed; it now waits for the outcome first. A call to a pending or failed function gets 409, which passed for an outage of the whole platform.

**Idle flows** (EC2's `ConnectionTrackingConfiguration`: 350 s on Nitro v6). An instance sleeps for longer, and keep-alives were off because a frozen one may not answer them. With Go's default, which
gives up after 150 s, they would have closed every socket. A probe now goes out every two minutes, and only 127 unanswered ones end a socket. We do not know whether a probe that gets no answer keeps the
entry alive, so the stack also sets the timeout to a day. The lab does not forget idle flows: its network card is above the kernel, and cannot see the probes.

**An instance's start is billed.** The lab now bills its cold start of 80 to 250 ms and the program's own start, but not the wait for this machine to fork. By calculation that is 0.25 GB-seconds for
a start, as much as serving 12 MB. It matters only where a fleet grows for little work. `mayfly bench pipelines --against none --rows scatter.x1 --duration 20s --read-rate 60MB` starts 89 instances to
move 2 GB, and was billed 53 GB-seconds for each GB before and 76 after, in one run each on three busy cores. The starts explain 10 of the 23; the second run was also slower. The simulated day does not bill starts.

**A directory bucket** is refused by its name, which always ends in `--x-s3`. A probe at each start would also catch other servers that list out of order, but costs five requests and misses
one that is in order by chance. Instead every listing is checked as it is used.

**Code storage** is 300 GB. Only the guide was wrong.

## The goal

Under `rough` no request may fail, 85 % of bytes must come from memory, and each read p99 of the pipelines may be 1.5 times
that under `aws`. **Measured** at `068fa11` on a 32-core virtual machine of its own, the two profiles in turn, seeds 1 to 3:

    bin/mayfly bench --against none --duration 10s --seed N --scratch /dev/shm --up='--profile rough'

The runs are short. A p99 is of 126 to 207 reads of 10 to 64 MB, and for 64 to 512 MB it is the slowest of 17 to 38. During
the third run under `rough` the machine's processors waited 398 s for their host, against 2 to 28 s in the other five. It is
shown and counted all the same. That commit also asked the bucket at once for holders that the limit delays. That was [removed afterwards](bursts.md#what-lost), so the
final code takes more from memory under `rough`, and the small reads of the CLI probably wait about 15 ms longer at p99.

| p99, ms | `aws` | `rough` | ratio of the medians |
| --- | --- | --- | --- |
| scatter, one stream, 10 to 64 MB | 180, 104, 135 | 167, 179, 149 | 1.24 |
| 64 to 512 MB | 485, 403, 435 | 372, 433, 471 | 1.00 |
| scatter, ten ranges, 10 to 64 MB | 264, 132, 148 | 193, 140, 211 | 1.30 |
| 64 to 512 MB | 325, 389, 316 | 309, 469, 463 | 1.42 |
| shared, one stream, 10 to 64 MB | 80, 129, 110 | 96, 187, 240 | **1.70** |
| 64 to 512 MB | 235, 276, 375 | 288, 342, 889 | 1.24 |
| shared, ten ranges, 10 to 64 MB | 78, 291, 152 | 96, 167, 808 | 1.10 |
| 64 to 512 MB | 224, 386, 356 | 221, 322, 1,232 | 0.90 |
| as the CLI, 10 to 64 MB | 92, 68, 85 | 185, 110, 438 | **2.18** |
| 64 to 512 MB | 338, 315, 436 | 564, 382, 565 | **1.67** |

- **No request failed**, and no byte was wrong. Met.
- **91 to 100 % of bytes came from memory** under `rough`, as the gateways count it, and at least 89 % as the stand-ins do. Met.
- **The waits: seven rows of ten are met, and three are missed.** The CLI's small reads miss with every seed. A part needs five
  of seven holders, a read needs all its parts, and so nearly every slow read has waited out the limit once. The bucket is no
  quicker than that wait. Only staying awake always came near the goal (81 ms against 62, in one short run), at 64 GB-seconds
  per GB. The shared row is 1.20 and 1.45 in the two undisturbed runs. With the same seeds, scatter in one stream was 1.72 once.
- **The bill** under `rough` was 6 to 33 GB-seconds per GB in the two undisturbed runs, and up to 51 in the third, against 5
  to 27 under `aws`. The aim was 35.

## Wrong guesses

- That staying awake would be the main cure, and waiting a stopgap. It is the other way round.
- That the limit would hit holders at random, so that spare columns would hide it. A read of 100 MB wakes most of a shard at
  once, and a small read that follows within 100 ms finds all its holders refused together. This is inferred, not traced.
