Stands

# Ages, crowds and writes: instruments that a small cache cannot win

## The problem

The peak read every file within 5 s of its upload, so any 40 GB of memory in gateways or agents would have won it, and function memory could have gone unused. A cell of small reads rested on 220 samples, so its p99 was the
third slowest read: two runs of one seed gave 263 and 101 ms. Nothing timed a single write, which is how a PUT grew to four trips unseen. And nothing timed a crowd behind real links, or a greedy neighbour.

## Making a file old

| option | why not, or why |
| --- | --- |
| wait out real lags of 60 to 300 s | four times slowed, that is 20 minutes and 400 GB for each seed |
| ask the store to drop its caches | the store would grade itself, and a later cache could forget to obey |
| push them out with other traffic | it depends on each cache's size and policy |
| stop gateways gently | a store could then flush, or hand over, in a way that it never does under load |
| **write beforehand, kill every gateway and agent, empty their disks, and restart** | no design of cache survives it, and the store is asked for nothing |

Only the last was built. Before the kill, the lab waits until instances have taken in nothing for a second, so a store that moves bytes to them late is not punished. It costs about 60 real seconds for each seed.
An old file is still uploaded during the run, and stays unread, so the writes keep their rate. The ages have dice of their own, so one run of the bare bucket serves for any share of old files.

What it does not do: only an old file's first reader is sure to find the caches empty, since the others follow within 5 s. And it cannot tell whether an instance is still awake from the write, which only the bill shows.

## The floor

A read's size over the link is a true bound, but ignores that reads meet on a machine. A fair share of the link is no bound, since a store may favour small reads. So the report replays each machine's reads through an ideal link, shortest
remaining first. That gives p99s of about 21, 170 and 300 to 680 ms. It leaves out waking and the gateways' links, which a design may avoid. No goal of the table is below that floor: the nearest is large files in ten ranges.

## What went wrong

- **One seed spoiled the pool.** The hypervisor withheld 32 % of the cores during seed 101, and the pooled small p99s became 3,126, 1,424 and 2,417 ms, where the other three seeds had 109 to 427. A pool now leaves out, and names, up to two seeds
  with over 3 % withheld. The waits have no say in that, and a seed with a failure is always kept. The records of that run were not kept, so the baseline is given for each seed, and is not pooled.
- **The bucket's four seeds were played at once**, on eight cores each, to save ten minutes. Its small p99s came out at 158 to 177 in ten ranges and 265 to 294 by the CLI, where runs by themselves had given about 147 and 250. That flatters Mayfly, so play them in turn.
- **The disk made up to 810 PUTs late** in a seed. Whether that caused seed 104's tail of 456 ms, which was all in fresh files, was not traced. `--scratch /dev/shm` was not tried at this size.
- **The bare bucket does not serve a crowd in 190 ms.** 400 readers in ten ranges are 4,000 requests at once for one prefix, and it refused 382 of the readers. The 191 ms were those of the other 18. A crowd's clients now retry SlowDown.
  The bucket's figure for 400 machines has not been taken since.
- **An old linked file was not in memory at all.** Memory takes no linked object until it is two seconds old, and the stock had been read at once. It now waits for 3 s. The same rule is why a crowd on a fresh linked file takes 450 copies from the bucket.
- **The hand-off depends on its reader.** With the three ways of reading mixed, it was 1.26 times the bucket's. The goal of 0.5 belongs to one stream, where `45033b0` has 0.9. Both that and the CLI's are now rows.
- **A short run reads too little.** Slow uploads push reads beyond its end, so 4.5 to 5.0 GB/s were read where 5.2 were offered. Scaling PUTs by all bytes overstated them by up to 9 %, so they are now scaled by the bytes written.
  The log's PUTs are still scaled up although they stop growing, which overstates a fifth's bill by up to $14. Mending that needs the object server to count them apart.
- **The task depends on the cores.** Its ratio was 1.8 to 1.9 on four cores, and 1.5 on 24. Its 32 requests are our imitation of Nextflow, and not a recording.

## The baseline

[The results](runs/baseline-results.md#the-baseline-45033b0) have the figures. With `45033b0` checked out in `../start`, on 32 cores, these give them:

| command | real time |
| --- | --- |
| `make peak PRODUCT=../start PEAK='--seed 101'` | 65 s to build both; for each of four seeds, 190 s for the bucket and 185 s for Mayfly |
| `make crowd PRODUCT=../start PEAK='--scratch /dev/shm'` | 190 s for the bucket, and 820 s for Mayfly, of which 370 are the crowds |
| `make bench PRODUCT=../start BENCH='writes --scratch /dev/shm'` | 228 s |
| `make bench PRODUCT=../start BENCH='neighbours --scratch /dev/shm'` | 145 s |

The peak was played by `81302e4`, one seed at a time with `--reads 0`, and the rest by `524bfa3`. To time two commits in turn, run the newer tree's Makefile both times, from either checkout:

    make -C ../candidate peak PRODUCT=$PWD PEAK='--reads 0 --seed 102 --out ../results'

The shared `--out` lets both use one run of the bucket. To pool such runs, give `peak-report` one commit's files. It refuses to mix two.

Seed 101, which is left out of the results, had p99s of 4,350, 1,890 and 4,222 for small files, 7,532, 3,677 and 3,660 for medium ones, and a bill of $264. The writes ran while the crowd's 400 agents were starting, which made
26 PUTs late in the way through gateways: its p99s for 1 and 10 MB were 2,099 and 1,258, and its medians 307 and 410. Its other medians were within 6 % of those through agents.

The slow faults, the gateway's death, TLS, the overload and the zones were each run once at a fiftieth to an eighth of the peak, on four cores, only to see that they work. They have no baseline yet.
A scan by the same user evicted none of its hot data here, so that row may be too kind: its hot files had been read three times.

## What was deleted

The scenarios `reference`, `peak-parts`, `aws-cli` and `gateway-killed` measured over loopback what the peak and its crowds now measure behind links. The load's bursts and failover went with them, and no test used either.
`--bin` ran another build's stand-ins too, so two commits were not measured alike. `--product` replaces it.
