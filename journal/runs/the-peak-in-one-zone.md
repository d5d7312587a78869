Record

# The whole peak in one zone, with no cache

## The question

On one machine, [the slowest small reads meet moments when the lab's own cores are full](../the-tail-at-the-peak.md#what-is-left), and five gateways meet sharper bursts than 24 would.
The goals are for the whole peak with no cache, where only [three zones with caches](the-peak-in-three-zones.md) have been run.

What are the p99s and the bill of 24 gateways and 5,000 instances, when no machine shares its cores? A home then knows fewer of the downloads behind a piece, so the bill may be higher than the scaled one.
The instances' 1 TB sets the size of the cluster.

## How it was run

One run of 38f739c0 with seed 449, slowed 16 times, on 120 virtual machines of 420 cores, which were held for 22 minutes. Half of the files were old. The bare bucket was not played.

**The first try played no traffic.** Its `--start` was 30 s ahead, and the loads were ready only after 53 s. Its storm ran all the same, so the old files went through two. Leave 75 s after `restart`.

## What it showed

No operation failed. These are p50/p99 in ms, on about 1,280, 335 and 34 reads a cell, with the p99 that the readers' links allow.

| | one stream | ten ranges | the CLI | floors | uploads |
| --- | --- | --- | --- | --- | --- |
| 10 to 64 MB | 40/145 | 35/124 | 41/139 | 26, 23, 23 | 321/494 |
| to 512 MB | 133/429 | 113/424 | 125/341 | 186, 222, 214 | 589/1,128 |
| to 2 GB | 572/1,213 | 444/869 | 444/1,015 | 833, 701, 738 | 2,016/3,375 |

Against [an earlier run of the bare bucket](baseline-results.md#the-whole-peak), those are gains of 5.2, 1.2, 1.8; 12.8, 1.5, 2.9; and 16.7, 2.4, 3.3. So four goals are met, and no cell is worse than the bucket.

**The scaled bill holds**: $93 an hour, against the $91 that a fifth gave. Instances cost 25.1, calls 12.3, PUTs 29.7, GETs 4.1 and gateways 16.8. A GB took 6.8 core-seconds.

**Wrong guess: that separate machines would end the small reads' tail.** No machine was over 68 % busy. But the hypervisor withheld 51 to 65 % of one gateway's core in nearly every second.
That gateway logged 576 requests of over 70 ms, where the others' median was about 150, and it was never judged slow. A small file has two to eight blocks, so about a sixth of them meet one gateway of 24.
Small reads took 66 ms at p90, 81 at p95 and 129 at p99. **It is not shown that this gateway caused them**: the last requests of five of the slowest were in no gateway's log.

Of the gateways' waits over 50 ms, 96 % were for a socket to take the bytes. One was for the bucket, so the 22.7 GB that it sent went mostly to repairs.
