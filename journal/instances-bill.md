Stands

# What instances and their calls cost

**The goals are still missed.** With these changes, fewer requests to the bucket and more relaying, a fifth of the peak costs $92 an hour with no cache and $78 with one, against goals of $85 and $70. Each is one run.

## The problem

At a fifth of the peak with no cache, `8a6e8b3f` paid $29 an hour for instances' time and $15 for their calls. The goal of $85 leaves about $30 for both.

## How it was measured

    mayfly-lab peak --gateways 1 --machines 8 --share 0.04 --reads 0 --seed 302 --warmup 2s --duration 12s

It was slowed eight times, on four cores of a shared Intel Xeon, with every invocation and every fetch logged. **Each column is one run.** One gateway
meets sharper bursts than five do, so the gains are probably smaller at a larger share. A call costs as much as 9.3 ms awake, so both are given as seconds awake.

| seconds awake | before | kept pieces, and cheaper repairs | the same, and fewer wake-ups | and four fifths of the link |
| --- | --- | --- | --- | --- |
| reads: calls | 62 | 51 | 46 | 51 |
| reads: time | 127 | 94 | 80 | 72 |
| new chunks, the old files' too | 61 | 65 | 64 | 66 |
| **all**, with fills, mixed calls and probes | 291 | 241 | 221 | 220 |
| GB fetched for clients, and for restores | 7.1, 0.40 | 5.6, 0.03 | 5.0, 0 | 5.5, 0.03 |
| ms awake for a read's call | 19.0 | 17.0 | 16.0 | 13.2 |
| packets dropped on the way in | 2,924 | 1,987 | 1,574 | 721 |
| GB-s and calls for a GB | 19.1, 587 | 15.3, 497 | 14.0, 463 | 13.3, 500 |
| slowest small read, and medium, ms | 139, 1,129 | 137, 1,052 | 96, 991 | 109, 1,081 |

The second and third columns differ by nothing that should move bytes, so they show the noise: about a tenth.

## What gained

- **Keeping a piece for the downloads behind.** Half of the bytes were fetched again within 0.8 s. Readers who start together drift apart, most of all in a burst, and with no cache each then woke the holders.
  Now a piece [stays while a download that is under way has yet to ask for it](../internal/datapath/behind.go). That took 22 to 30 % off the bytes. It is no cache: a reader who starts later gains nothing.
  A gateway knows only the downloads that have asked it for a block. With 24 blocks in a window, that is 64 % of them among 24 gateways and 28 % among 72 (arithmetic), so large fleets should have a cache.
- **Repairs.** A shard that has just lost an instance has next to no budget for 1.5 s, so it restored much of a small loss from parity, which wakes a whole stripe for each chunk.
  A short line now waits for fills, unless a stripe has no column to spare. And fills go to instances in batches, and so share the wait for the bucket: 42 ms for a data chunk, where it was 79. Together that is about 17 of the 50 s saved.
- **Four fifths of the link** for fetches that are not due yet. At the full rate a queue stood in front of the gateway, and holders were billed while they waited for their next request.
  The price is that one gateway fetches large files at 2.4 GB/s at most, and not 3.0. Beside writes or shared readers, its outgoing link fills first anyway.

## Questions that were open

- **Why 105 GETs a GB, when the bucket sends 3 % of the bytes?** Most are HEADs, which are billed alike, such as those by which a Complete looks for its segments. The bytes go to instances that
  rebuild the storm's chunks, and a parity chunk reads its whole stripe. In the run whose counters were read, no client's byte came from the bucket.
- **Why $27 for instances with caches, when they send a quarter as much?** Taking new chunks in costs $10.6 whatever is read (6 GB/s × 1.4 ÷ 75 MB/s), the old files $4, and the storm about $4.
  The rest was a [disturbed host](processor-time.md): an instance is billed while it waits for a core. So $70 with caches, which leaves $15 for time and calls, is below this design's floor of about $19.

## A run in which memory fills

    mayfly-lab peak --gateways 1 --machines 6 --share 0.016 --old 0 --reads 0 --seed 302 --warmup 2s --duration 105s --keep 70s \
      --up-flag=--instance-memory=128MiB --up-flag=--time-scale=60

It was slowed eight times, with a window of 60 s. The 80 instances ended with 7.0 of their 7.9 GB in use. 466 stripes were evicted, 187 expired, and nine instances died. **No operation failed, and no client's byte came from the bucket.**
In the three thirds of the run, small reads had medians of 26, 23 and 33 ms, and the slowest took 65, 82 and 133. Whether the full pool or the traffic made the last third slower was not established.
Instances still took 0.8 core-seconds a GB.

**An earlier try failed.** It had 240 s at 0.008 of the peak, slowed twice, on a gateway of 6.25 Gbit/s. Ten readers of a file of 1 GB and an upload of 1.9 GB overloaded that link for over ten seconds, so 3 reads and 8 uploads got SlowDown.
Those two files were also as large as the whole pool, and 52 of 2,353 lookups missed. Small reads were as quick afterwards as before.

## Not built

| idea | worth, by arithmetic | why not |
| --- | --- | --- |
| New chunks ride on the wake-ups of reads, since an instance's link carries both ways at once | $4 to 8 with no cache, nothing with one | Most wake-ups come in bursts, when the gateway's link and cores are full. It would lengthen the slowest reads |
| Waking fewer spare holders for large downloads | $0.5 to 1.4 | The slowest of five wakes 10 ms after the fifth of seven |
| Later parts of a file on the holders of earlier ones | up to half of the calls | All readers of the file would share a few dozen links |
| Placing a stripe only when it leaves the cache | $11 in this benchmark | Only because the benchmark deletes its files within seconds |
| Instances of 1,024 MiB, which have the same link | a third of the time | Costs are quoted at 1.5 GB. An operator whose hot data fits can choose that today |
