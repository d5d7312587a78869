Stands

# What a zone keeps of the others' new bytes

**The goal of $100 an hour is still missed.** The design that was kept saves about $6 of the [whole peak's $130](runs/the-peak-in-three-zones.md). None of the others saved much over $10.

## The problem

Each zone put every new byte into its own instances. The goal is p99s within 1.25 times one zone's for files of 1 to 30 s, and for those that the zone has read before, with any other read no slower than the bare bucket.

By arithmetic, the $49 for instances' time is nearly all their links' speed: $34 to take three copies in, and $13 to send old files. So only fewer bytes help. And **a zone goes on to read 72 % of what the others write**, which it must then keep.
Leaving out all the rest would save $6 of that time.

## The options

    mayfly-lab peak --zones 3 --gateways 3 --machines 9 --share 0.03 --cache 2GB --reads 0 --seed 303 --warmup 1s --duration 14s --no-bucket

It was slowed eight times, on eight cores of a shared machine. **Each row is one run of one seed**, with 87 small reads and 22 larger ones. Its four files of over 192 MiB were all old, so only unit tests read a tail from the cache. Nothing failed. The whole peak had paid 49.4, 13.4 and 9.8, and the rest of the bill does not change.
A *tail* is what lies beyond 192 MiB in its object, which is 31 % of the whole peak's bytes.

| | $ an hour: time, calls, GETs | sum | slowest read, ms: small, medium, large |
| --- | --- | --- | --- |
| everything to instances at once \* | 47.3, 10.5, 8.4 | 66.2 | 86, 669, 376 |
| the same | 47.7, 11.4, 8.2 | 67.3 | 89, 605, 376 |
| half the parity, in all zones \* | 40.5, 10.1, 8.0 | 58.6 | 85, 526, 462 |
| everything waits in the cache for its first read \* | 32.6, 7.7, 16.5 | 56.8 | 598, 1,481, 1,339 |
| **tails wait in the cache for their first read** | 38.8, 10.0, 11.8 | 60.6 | 86, 811, 450 |
| the same \* | 40.2, 9.9, 12.1 | 62.2 | 263, 658, 838 |
| tails go to instances at their second read | 34.4, 10.4, 11.4 | 56.2 | 87, 483, 400 |
| the same \* | 34.2, 10.1, 11.7 | 56.0 | 352, 708, 812 |

\* Slow motion still gave these gateways [an eighth of their GETs at a time](runs/the-peak-in-three-zones.md#what-the-slow-reads-waited-for), so their reads from the bucket are too slow.

These are old files, read one at a time, in ms. The middle figure is the slower of two zones.

| from instances; with the tail from the bucket; the bare bucket | one stream | ten ranges | the CLI |
| --- | --- | --- | --- |
| 260 MB | 127; 194; 2,922 | 132; 260; 368 | 131; 197; 634 |
| 400 MB | 186; 251; 4,482 | 199; 309; 520 | 179; 252; 808 |
| 800 MB | 352; 435; 8,944 | 358; 471; 961 | 355; 399; 1,510 |

## The choice

[Tails wait in the cache](../internal/datapath/load.go), of which they may have half for 30 s. At the peak that needs 1.2 GB of a gateway's 3.5, or 3.7 if nobody reads them (arithmetic). One that finds no room goes to instances as before, so new files are in memory either way.
A zone's first read sends the tail to instances, in a batch. A delete frees no room early, so the gain does not rest on short lives. Some of it comes from late first reads, since GETs cost less than waking holders.

- **The price** is that a first reader who comes later waits 20 to 130 ms longer, and one who wants a short range of a tail waits for the bucket. The 811 ms were three such readers of 497 MB on one gateway's link.
  The bare bucket would take about 630 in ten ranges, so that read **missed the goal**. Its floor was 480, and a zone of ten gateways was not run.
- **The second read** is $4 cheaper still. But that read would take up to twice one zone's time, which this traffic seldom shows. And lost data must return after one read, so the directory would have to remember which tails were left out.
  It was one condition in `shouldRefill`: a tail that is still a ghost is not refilled.
- **Everything in the cache** makes a late first read of a small file wait for the bucket, and through a gateway that [cannot beat ten ranges](slow-nodes.md).
- **Half the parity** looks free, because these instances were nearly empty and soon repaired. After a storm in a full fleet, [6.5 % of stripes would need the bucket, and not 0.35](stripe-shape-and-linger.md).
  Only for other zones' copies it was not built: a stripe does not name its writer's zone, so a shard's new owner would top them all up. Adding parity at the first read would spare it for only 28 % of the bytes.
- **Larger batches** were not built. A batch already gives an instance its limit of 6 MiB, and twice that would save about $2.

**Wrong guess:** that read-ahead would hide the bucket altogether. An agent sends 192 MiB in under 100 ms, and the slowest of a hundred GETs takes longer.

What is left is the price of an instance's second. Functions of 1,024 MiB on arm64 would take about $19 more off, by arithmetic, and hold a third less.
