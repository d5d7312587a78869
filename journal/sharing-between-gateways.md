Stands, as amended by [homes](homes.md)

# Sharing a fetch between gateways

Waits are in ms. The load and the runs are those of [bursts](bursts.md).

## The problem

The tasks of a stage start on one file at the same moment, on different gateways. Readers on one gateway already shared a fetch, but each gateway
pulled its own copy through the same holders, and a part of 8 MiB takes its seven holders 16 ms for each copy. With 24 readers on eight
gateways, files of 10 to 64 MB took 136 at the median and 190 at p99, and the trace put 151 of those in transfer. The bare bucket takes about 145.

## The options

| option | verdict |
| --- | --- |
| More copies of a hot stripe on instances | Exists since the first round. It takes hundreds of milliseconds to make them, and the burst is over in 100. |
| Overflow to the bucket | Not built. It cannot be quicker than the bucket, and spends the share from memory. |
| Route all readers of a file to one gateway | [The agent](agent.md) does so, but clients without an agent cannot. |
| Give each stripe a home gateway, by hashing | Not built. Every read would take the extra hop, also when nobody shares it. |
| **Let the shard's owner refer a gateway to one that asked just before** | Built. A read that nobody shares pays nothing, because the question to the owner was asked anyway. |

[`datapath/share.go`](../internal/datapath/share.go) has the protocol. A gateway passes on only what it has or is already fetching, so with
`--gateway-cache 0` it keeps nothing between requests. With a cache, what it writes goes there too and is offered for a minute, which makes the
writer's gateway one more holder.

## What it gave

| | without | with |
| --- | --- | --- |
| 24 readers on eight gateways, 10 to 64 MB, p50 / p99 (one short run each, on a shared machine) | 136 / 190 | 53 / 71 |
| scatter and gather on four gateways, p50 / p97 / p99 (six runs, pooled) | 81 / 154 / 186 | 54 / 130 / 155 |
| the same: GB-seconds per GB | 32.1 | 22.3 |
| the same: processor seconds per GB | 6.7 | 5.8 |

With caches of 256 MiB the scatter's median fell from 40 to 16, and its p99 stayed at 80 (one short run each). Misses set the p99, as in the first round.

## Details that mattered

- **Ranges must agree on pieces.** Ten ranges cut a file anywhere, and pieces cut to fit them are of no use to others. So a range of 768 KiB or more is
  widened to whole pieces. A lone range of 1 MB then fetches 1.3 to 5 MB. Region reads, and smaller ranges, are not widened and not shared.
- **Two gateways must not wait for each other.** An offer can be stale, so A can be referred to B while B is referred to A. The owner numbers the offers,
  and a fetch promises an unfinished piece only to one with a higher number.
- **A referral is drawn from the newest three offers.** The newest alone would chain the gateways, and the oldest would load one of them. Other
  numbers were not tried.
- **A promise is waited for 100 ms.** It was 25 at first. When the processors are full a promise can take longer than that, and the second fetch
  which followed added to the load. A gateway that lets 100 ms pass is not asked for 5 s, so a paused one costs each of the others little.
- **Transfers have connections of their own.** The small calls between two gateways share one HTTP/2 connection, where megabytes would delay them.

## What it costs

Gateways now send object bytes to each other, which they never did. Within a zone that is free, but across zones it is $0.02 a GB, and the owner does not
know of zones. A gateway's link carries a shared stripe once in and up to a few times out. Every byte from another gateway is checked against its
writer's checksum, as one from an instance is.
