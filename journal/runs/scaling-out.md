Record

# Scaling out, and what broke

The figures are in [scaling-measurements.md](scaling-measurements.md). This is how they were got.

## An object server on several machines

One stand-in for S3 would have been the bottleneck of 16 gateways, since every written byte goes to it.

| option | verdict |
| --- | --- |
| a proxy in front of several | every byte crosses one more machine, which is the new bottleneck |
| servers that forward to each other | every byte crosses two |
| redirects | a round trip more for each request, which S3 would not cost |
| **the client picks a server by the key** | built: `backing.Spread`, 110 lines, and unused with one endpoint |

The first version hashed the first path element of every key. Then the test of conditional writes at start-up could
meet another server than the log did. Now only segments are dealt out, and all else stays on the first server.

## A fair curve from unequal machines

The slowest gateway moved 126 MB/s and the fastest 240, so 2 machines against 16 would have compared machines, not
sizes. Every point therefore uses all of them, cut into more or fewer clusters. Each gateway has clients of its own;
with round robin, closed-loop clients would all queue at the slowest. The small clusters' catalogs shared three
machines, which stayed under 30 % busy.

A first curve, on other machines, gave 188 MB/s a gateway at 2, and 98 % of that at 16. Two things showed on the way.

- At 16 gateways, eight writes on the log's appender got 503, with no failed upload. That build predates the fix for
  [an appender that starves](../metadata-and-commits.md#who-appends), and it did not recur with the fix, in one run. The
  gateway logged no reason, so that cause is likely, not proven.
- With everything in memory, 12 to 13 % of bytes came from the bucket at saturation, and 3 % at a quarter of that load.
  I blamed late pieces, [wrongly](../busy-links.md).

## A slow clock stopped refills

With one gateway's clock 7 minutes behind and a third of the instances killed, its shard filled no chunk from the
bucket, while a gateway 7 minutes ahead filled 181. No request failed, because recovery fell back on parity, which costs
the gateway ten times the bytes. The presigned URLs lasted 5 minutes from the signer's clock, so they were born expired.

They now last 20 minutes, more than the 15 by which S3 lets a signer be wrong. With the same clocks, the three shards
then filled 36 (behind), 24 (ahead) and 37.

## A wrong guess about a broken download

In the run with destroyed machines, one slow read on a healthy gateway ended early. The guesses were garbage collected
under it, then a closed TCP window hiding the reader's progress. The history showed neither. A slow reader overwrites
its key through the next gateway before it reads on; that gateway was destroyed, and the dial hung for 30 s. A gateway
drops a client that takes nothing for 30 s, as it should.

## Idle upkeep

5,000 idle instances cost eight gateways 1.19 cores, twice, at load averages of 78 and 184. Each instance was probed
every 15 s on average: 335 invocations a second. In the profile, the collector took 23 %, mostly on the stacks of two
goroutines for each socket, the SDK's Invoke 15 %, and the rest was spread thin.

A shard now waits a second for each shard in the fleet, and 20 s at least, so the fleet makes at most about 170 probes
a second until the three-minute ceiling takes over. That gave 0.86 cores on the same machine at load 364. The price is
that a lone silent death among 5,000 goes unnoticed for 15 s on average instead of 8, unless a reader meets it first. A
storm is still seen within seconds, since one loss has the whole shard probed. Dropping a goroutine from each socket
was not tried.

## The storm on 5,000 needs processors

The first eight pairs of runs gave a ratio of p99s of 1.7, with 5,000 instances anywhere from 92 to 312 ms. The tail is
the crowd that ends the lull: about 350 reads and the writes beside them, within a few milliseconds, on 8 cores that also
run the clients, the stand-ins and the instances.

**The checker counted that crowd by luck.** It began the storm's minute when it woke itself, among 400 clients waking
too, and so left out between 6 and 316 of those reads. The minute now begins where the lull ends.

| guess | what was found |
| --- | --- |
| connections to Invoke had timed out, after 15 s | True, and they now last 90 s, which on AWS also saves a handshake each. Here, crowd included, p99 was 236 to 403 ms before and 197 to 282 after, in four runs each: too close to call. |
| the gateways' collectors, with 10,000 stacks to scan | Not among the costs that a profile of the crowd shows. |
| it is the processors | They are about 90 % busy for half a second. Gateways take 1.5 core-seconds of that in both fleets, and instances 1.3 against 0.7. HEADs, which wake nothing, are slowed nearly as much as GETs. |

In a small fleet a reader often finds its instance woken by another: one pair had 930 invocations in that second against
1,930. With cheaper invocations and the whole crowd counted (`c5f5bf4`), eight more pairs gave 1.6.

If that is the cause, more cores should remove it. On 32, five pairs gave 1.05, and 1.19 at worst. Two of them ran while the host
withheld a fifth to two fifths of the cores, and there both fleets were slow by turns. Dealing chunks to fewer of the 5,000 would close the gap on
8 cores too, but a wide fleet is what keeps readers from queueing behind each other at Larkspur's rate, and on Lambda the instances bring their own cores.
