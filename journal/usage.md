Stands

# Who has spent what

**The problem.** `mayfly usage` priced each byte at what a byte cost at the peak. On the mixed load below, that came to 8 to 14 % of what the lab's stand-ins had metered.
Small objects cost requests and no bytes, the members' log is most of those requests, and storage was left out.

## Getting the total right

| option | outcome |
| --- | --- |
| A better price list for each kind of request | Not built. How many writes share an entry of the log, and how many chunks a call, depends on the load. |
| Lambda's own `Billed Duration`, from the tail of each call's log | Not built. It adds up to 4 kB to every answer on the path of reads. |
| **Each node counts, and gateways put the counts in the access log** | 98 to 100 % of the lab's meter. It needs no new file or right, and covers gateways that have gone. |

- Requests are counted in the bucket's HTTP transport, under every hedge and retry. The first version had only 93 % of the dollars and 70 % of the reads: the looks at whose bucket a server holds use a second transport.
- An invocation counts as long as the instance says that it ran, or the whole call if the copy was new or died. That is 96 to 99 % of the lab's GB-seconds, on two busy cores.
- Members have no access log. Each hands its counts to the next gateway that probes it, so every count is logged once, with no leader and no write to etcd.
  Cumulative counters would survive a lost line, but need a baseline for each process, which a rotated log has lost.
- The first gateway logs each bucket's bytes, from the catalog's accounts, with the seconds since its last such line. So intermediates that came and went are paid for.
- A line is written when the bill has grown by 1 %, and at least every 10 s.

## Sharing it out

Each item is shared over the whole period, in proportion to one driver. Sharing minute by minute would be fairer, but needs memory for every row in every minute, since logs come in any order.

| item | driver |
| --- | --- |
| GB-seconds | bytes to and from instances, and 256 KiB for each chunk |
| invocations | chunks of 1 MiB |
| gateways' writes and reads of the bucket | segments written; segments read or written |
| members' requests | changes |
| storage | the bucket's own byte-seconds; its prefixes by what they hold now |

Five workloads ran one after another, each under a prefix of its own, so the lab's meter tells what each cost. The table has its share over that cost.
They ran on two cores, with 16 instances of 1.5 GB, once for each column. Each also bears part of the start and of 10 idle seconds, about 6 %.

| workload | `--gateway-cache 0` | `--agents 2 --witnessed` | the price per byte, as in the first |
| --- | --- | --- | --- |
| 400 PUTs of 1 byte | 1.19 | 1.27 | 0.00 |
| 400 PUTs of 100 kB | 1.15 | 0.98 | 0.01 |
| 15 PUTs of 30 MB | 0.77 | 0.65 | 0.47 |
| 90 GETs of 30 MB, after 15 copies | 0.92 | 0.84 | 0.56 |
| 1,000 GETs of 100 kB, after 100 copies | 0.88 | 1.30 | 0.03 |
| **all** | **0.997** | **0.991** | 0.14 |

So the total is within 1 %, and one share within about a third. The large PUTs came one at a time and had entries of the log to themselves, which an average over the period cannot know.
The drivers were not tuned on these runs. `TestUsageAddsUpToWhatTheLabHasMetered` holds the total to 5 %, and gave 0.984 to 0.996.

## What is left out

- Machines, traffic between zones, KMS, linked buckets' own requests, and those of commands such as `backup` and `fsck`.
- Stored bytes that belong to no bucket: the log, checkpoints, and garbage that waits. They were 0.2 % in the test, and are more in a store of tiny objects.
- A gateway that is killed loses up to 10 s of its counts.
- Memory is shown as Lambda bills it, in GB-seconds awake. Bytes that sleep in an instance cost nothing, and `mayfly stat` shows them.
- No figure has been compared with a bill from AWS.
