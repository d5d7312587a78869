Stands

# One piece of code for each idea

## The problem

Several ideas had been written out more than once, each time a little differently, and some of them are in any library. Whoever mends one copy does not
know of the others. The aim was to join them and leave behaviour as it was.

## What was joined

| idea | before | now |
| --- | --- | --- |
| remembering recent keys | Three copies of a map that forgets its older half, and a cache of buckets that emptied itself when full | `hashicorp/golang-lru` |
| insertion by due time | A binary search, a scan of a slice, and a scan of a linked list | `base/bydue` |
| when a request to the bucket is late | The client sorted its last 64 requests. The log nudged a delay up and down | `backing.Latencies`, which is the client's way |
| the bucket client's pauses, with jitter | Our own | `cenkalti/backoff`, with the same range of pauses |

`salvage` and `fsck` already shared their opening lines. A search of the product for runs of five or more like lines found nothing else to join: only imports,
blocks of constants, lists of metrics and flags, and the catalog's encoders, each of which is a format.

**The caches.** A map of two halves kept between n and 2n keys, so each LRU was given 2n. It then forgets nothing that the map would have kept. An entry
costs a node of a list more. The guesses are bounded by bytes, so each is reckoned at 80 more, and they drop their oldest until they fit.

**The two hedges.** This is the one change of timing. The log's p99 in ms, simulated with 1 % of requests slow, at 5, 50, 150 and 1,000 commits a second
(`go test ./internal/metadata/commitlog/simulation -v -run SlowRequest`):

| the log's delay | p99 | PUTs for each entry |
| --- | --- | --- |
| its own estimate, as before | 126, 135, 141, 152 | 1.05 |
| **the client's estimate** | 124, 149, 142, 140 | 1.06 |
| the client's whole rule, which waits a fifth longer | 139, 171, 160, 157 | 1.01 |

With no slow requests, all three had a p99 of 91 to 97 ms. The new estimate follows a change in the bucket within four entries, where the old one took over twenty. So a
spell of slow entries now lengthens the delay for the next 64, up to 250 ms. That case was not timed. The change saved no lines.

The rest of the two hedges stays apart, because they promise different things. The client has a budget, never repeats a failure, and waits for the losers to
end, since they hold pooled buffers. The log repeats failures, and must hedge however slow the bucket is, because every commit waits behind that entry.

## Where a library does not do the job

| ours | the library | why not |
| --- | --- | --- |
| `pause = min(2*pause, limit)`, in five loops | `cenkalti/backoff` | It is shorter than the library's settings. The appender's jitter must also repeat in a simulation, and the library draws from the global generator. |
| the pool's backoff and its budget for recovery | that, and `x/time/rate` | The pool draws only from its own seed. Its budget is also paid down by users' misses, and bounded within any one second. |
| the budget for hedges | `x/time/rate` | It earns by requests as well as by time. |
| turns at a link | `x/time/rate` | The library serves in order of arrival, and the point is to serve the earliest due. |
| the allowance for a crowd on one block | `x/time/rate` | A read of any size is let in while the bucket is under its brim, and the library wants all its tokens first. |
| the cache of pieces, and the pool's queues | `hashicorp/golang-lru` | Pieces that have readers cannot be evicted. A stripe moves between several queues, and is evicted by its age and position together. |

`x/time/rate` does serve the collector's deletes, `provision`, and the agent's log.

## A second pass

The product had grown from 65,000 lines to over 85,000. The guess was that much of that would be dead or copied. It was wrong.

| search | what it found |
| --- | --- |
| `deadcode ./cmd/...` | Only `rebuild.Recover`, which is `RecoverAloud` without a logger. It stayed at first, since 46 calls in tests would each grow longer than it is. |
| every function, field and constant that the product and the lab never use, by `go/types` | `memkv.NewWithoutHistory`, now deleted. `Keeper.Owners`, `Hub.Probe` and three counters of `datapath.Stats` serve only tests or nobody, and are still there. |
| flags that 45033b0's documents do not name | 22. Each belongs to a command or a limit that users have, so none went. |
| runs of six like lines, in the product without `migration/oldcatalog` | 148 pairs. Of the 60 longest, two linked handlers began alike, and were joined. The others are imports, constants, metrics and encoders. |

`oldcatalog` repeats much of `catalog` on purpose: it must go on judging old logs by the old rules, whatever becomes of today's.

### Three ideas that seem to stand several times

Each had been joined as far as it is one idea, so this pass merged nothing more.

| idea | its one place | what stays apart, and why |
| --- | --- | --- |
| sending a request to the bucket again | `backing/retry.go` has the pauses, the estimate of lateness and `Insist`, which the log, HEADs and listings share | `WithHedging` has a budget, as above. `linked` sends a client's own request to another's bucket, and must never repeat a change of unknown fate. An agent's and a gateway's repeats go to another node, and rest on a write's id. |
| is the bucket serving this node? | `backing.Evidence`, which both `gateway/bucketwatch.go` and `etcdnode/handover` read | Those two decide different things from it: readiness, and who leads. `backing/stall.go` judges one request. `upkeep.Watchdog` looks for commits that fail although the bucket answers. `gateway/linkwatch.go` is about other buckets. |
| what time is it? | `base/clock` | `linked/clock.go` follows another server, and dates signatures that must have ended by a certain time. So it may never be ahead of that server, whereas `Clock.Now` keeps this machine's time if that is within a second. The files called `dates.go` and `object/date.go` hold rules about versions' dates. |

### Safety out of contexts

| what | was | is | cost |
| --- | --- | --- | --- |
| a required encryption | a value in the context, set by a wrapper | an argument of `Put` and `Head` | Most of 172 calls say `AnyEncryption`. A second pair of methods would have spared those, but a wrapper that forgot them would be bypassed in silence. |
| the guard's check of a connection | a value in the context | a field of the client that the guard hands to each request | two small allocations a request |
| that a linked read serves a change | a value in the context | `Request.forChange` | six places set it or pass it on |
| a member's `Config.Servers` | nil stood for the wrapped bucket, which looks like one server | required | |

Contexts still carry a request's user, its trace, its sender's clock and its connection, and the place for `DefaultEncryption`'s answer. Losing one of
those costs fairness or a log line, or fails the request. It gives no wrong answer.

`fleet` still says "confirm" of an instance's answer to a hold and of a shard's claim, and the frozen `oldcatalog` says it of parts.

## A third pass

This one looked for packages with several jobs, and for code that no tool checked. It saved no lines: each new package costs its comments and imports, and all told `internal/` grew by about 470.

| package | lines before | after | what left it |
| --- | --- | --- | --- |
| `s3api` | 8,296 | 7,213 | the users file (`users`), clients' connections (`clientconn`), lifecycle rules (`lifecycle`), XML, times and tags (`syntax`), and errors (`apierr`) |
| `catalog` | 6,199 | 5,941 | the binary encoding (`codec`) |
| `commitlog` | 2,302 | 1,893 | the search for gaps (`continuity`), and the shared searches for segments (`backing.Searches`) |
| `gateway` | 2,258 | 2,073 | watching the bucket (`bucketwatch`), and answering a second catalog (`identity.Defend`) |

The searches of the second pass were repeated, with two more: for fields that are written and never read, and for functions with nearly the same tokens. They found six fields, three methods
and a second `rebuild.Recover` to delete, and three pairs to join. Of the three counters of `datapath.Stats`, one went. The tier itself reads the count of bytes served, and two tests need that of stripes restored to show that none was.
Every flag of the product was read again, and none went. Nor did a scenario of `mayfly bench`: its help describes each.

**The scripts** were the worst code in the tree, and nothing checked them. The recorder's 4,200 lines packed statements into tuples and imported `*`, and became 6,900 when written out. `make lint` now has
`ruff`, `mypy`, `oxlint`, `tsc` and `shellcheck`, for 5 s. They found no bug. The recorder has hardly any annotations, so eight of `mypy`'s kinds of error are off there.

### What was left as it is

| what | why |
| --- | --- |
| `catalog` holds both the judge and the reader | They share every record's key and layout. Two packages would need a third that exports all of those. |
| `s3api` has handlers for linked buckets | One table of routes names both kinds, and GET, HEAD, copies and batches share their code. The rest pass a request on, which the store's own never do. |
| `oldcatalog` has its own copy of the codec | The size of an encoded record decides some of its verdicts, so one more common word in today's codec could change a replay. |
| the guard's checks are in `backing`, and not in `identity` | They need the connections of the bucket's client. `identity` gives them the test of what is ours. |
| the roster ranks gateways by format | It does not let an old gateway run. It keeps [one that was left running](bugs/old-gateway-leads.md) from being chosen for the upkeep. |
| each test package has its own `must` and `eventually` | They are five to ten lines each, and the waits have different limits. |
| `deploy/alerts_test.yml` is run by hand | conda-forge's Prometheus has no `promtool`, and Debian's installs a service. |
| seven files for systems other than Linux are not vetted | Only Linux is supported, and vetting the network's packages for another took 63 s of processor time. |

## A fourth pass, and where 19,000 lines went

`cmd/` and `internal/` had 100,829 lines without tests at b4d63ebe, and have 119,859 at 5d80c309. The aim was not to grow. Of the 19,030 new lines, 2,268 are comments and 2,172 are blank.

| search | what it found |
| --- | --- |
| runs of five like lines, without tests and `oldcatalog` | 769 pairs. The 70 longest are imports, constants, fields and lists of metrics. |
| functions with like tokens, whatever their names | Of 4,254 functions, 70 pairs share over 42 %. All but two are under 22 lines, and the two that are the same have 7 and 8. Joining the best would save a few dozen lines. |
| files of over 500 lines | One, `commitlog/appender.go` with 630. It tells one protocol. |
| calls between nodes that have a handler and no caller | None of the 28 names stands only in its declaration and its handler. |

So this pass removed nothing.

| package | lines gained |
| --- | --- |
| `agent`, `protocol`, `relay` | 3,252 |
| `mount` | 3,199 |
| `s3api` | 1,993 |
| `fleet` | 1,903 |
| `metadata`, `migration` | 1,867 |
| `admin`, `timing` | 1,590 |
| `datapath` | 1,550 |
| `store`, `object`, `stripe` | 757 |
| `base` | 660 |
| `backing` | 630 |
| `cmd` | 576 |
| `backup`, `export` | 339 |
| `gateway` | 326 |
| `cluster` | 277 |
| `linked` | 111 |

The next table assigns whole new files by their names. A feature's lines in older files are in its last row.

| feature | lines | what users would lose without it |
| --- | --- | --- |
| the mount | 3,540 | a folder for tools that open files |
| `mayfly report`, and the dashboard's last hour | 1,770 | knowing whether a run paid |
| hosts | 1,540 | running without Lambda |
| the agent's cache on disk | 1,480 | a reference that crosses a machine's link once |
| spilled reads, and the gateway's door | 1,030 | reads that succeed at a full gateway |
| copies without bytes, appends, renames and CORS | 1,030 | those calls, and a quick `aws s3 mv` |
| a majority of witnesses, and the pause of lifecycle rules | 620 | protection from two ways to lose data |
| early parts | 450 | parts that are answered before they are durable |
| quicker reads and writes, fixes, and the heads of split packages, less all that was deleted | 7,570 | most of the gains in speed |

**What 101,000 would cost.** Taking out every named feature leaves 108,400 lines. Refusing all older data as well, which is 3,098 lines in `migration` and 820 beside it, leaves 104,500.
The last 3,500 would have to come from the gains in speed, or from what b4d63ebe already promised, such as linked writes (about 3,700) or salvage (1,290). So the aim is out of reach for a product that keeps its features.
