Stands

# The job and the target

## The problem

Larkspur Analytics runs 400 genomics pipelines. One stage writes an object of 10 MB to 2 GB and the
next reads it: 60 TB a day, 3 TB hot, 25 GB/s read and 6 GB/s written at peak. Object storage makes
each stage wait 30 to 80 ms and then gives it 90 MB/s a connection. Function instances have memory
that costs nothing while they sleep, but the platform takes them away when it likes.

## The number

**The p99 wait for the last byte** of a recently written object, by size, at peak, while instances
die. It is always stated against the same client reading straight from the object store, with one
stream and with ten ranges, because ten ranges is what a careful user would do instead.

Three guards keep it honest, since each is an easy way to cheat:

| cheat | guard |
| --- | --- |
| drop the slow reads | no read may fail, and the load is open loop |
| push the work into the write | a write waits at most 1.5 times a direct one |
| keep every instance awake | at most 50 billed GB-seconds per GB moved |

## What the arithmetic says before any code

- An instance moves 75 MB/s. So 10 MB from one instance takes 133 ms, no better than the bucket.
  Speed comes only from reading many instances at once; memory alone buys nothing.
- Waking an instance takes 13 ms at the median and 50 ms at p99. A read that needs ten particular
  instances waits for the slowest of ten. Parity is therefore a tool for latency first, and for
  loss second.
- Time awake is the bill. The floor is 1.5 GB / 75 MB/s = 20 GB-seconds per GB.
  5,000 instances always awake would cost $450 an hour.

## Options for the measure

- **Mean throughput.** Rejected: a pipeline waits for its slowest input, and parallel ranges already
  give the bucket any throughput one likes.
- **Time to first byte.** Kept only for region reads, where the first bytes are all that is wanted.
- **Hit ratio.** Reported, as the share from memory, but a hit that waits for a straggler is no win.
