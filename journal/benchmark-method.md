Stands

# How the benchmark measures

The number is the p99 wait for the last byte, held against the same client reading straight from the object store.
A generator can flatter that number in many ways. These are the choices made against them. All figures are from one
32-core machine that had other work, and show the method, not Mayfly's speed.

**Open loop, timed from when an operation was due.** Clients that wait for each other send less when the store
stalls, and so never see the queue. A test offers 1,000 reads in 10 s to a store that needs 20 ms for each: the open
loop reports a wait of over 9 s, where one closed-loop client makes 500 reads of 20 ms. Closed loops serve only to
find the throughput.

**Random times, fixed counts.** A minute of the default load has nine 2 GB reads. Left to chance, that count would
vary by three, a tenth of all bytes. So each kind of operation gets its expected count, at uniformly random times.
The seed fixes the schedule, and every store meets the same one.

**The mix is chosen for its samples.** 15, 55 and 30 % of the bytes go to 10 MB, 100 MB and 2 GB. With reads split
between one stream and ten ranges, 100 MB reaches 1,000 samples of each after 364 s, and 2 GB reaches 30 after 400 s.
Both ways of reading share one run, so they meet the same noise. Percentiles are exact, from the raw samples.

**Checking must cost less than reading.** One core does MD5 at 0.56 GB/s and SHA-256 at 1.5, which would make the
client the limit of a single stream. Each 8 KiB block is instead the XOR of two stretches of fixed noise, picked by
the object's seed and the block's number. It is checked at 19 GB/s a core (`go test -bench . ./lab/bench/payload`),
from any offset, and gzip cannot shrink it by 1 %. The whole client used 0.3 CPU-seconds per GB at 11 GB/s.

**No retries.** The client is the AWS SDK with retries off, so a failed read is a failed run. The one exception is a
gateway that the scenario itself kills; its requests fail over, and are reported apart.

**The direct run is at its best.** Its keys spread over 256 prefixes, and it goes first, so that it does not share
the disk with Mayfly's garbage collection. It lands on the arithmetic of 30 to 80 ms plus 90 MB/s, under the full
load (`mayfly bench --duration 20s` for 2 GB; `--mix 10MB=1,100MB=1 --hot 2GB --duration 10s` for the rest):

| object | 1 stream: expected, measured (ms) | 10 ranges: expected, measured (ms) |
| --- | --- | --- |
| 10 MB, p99 of 250 | 191, 194 | 91, 98 |
| 100 MB, most of 25 | 1,191, 1,189 | 191, 199 |
| 2 GB, most of 2 | 22,300, 22,262 | 2,300, 2,305 |

## What went wrong first

- **The share from memory.** We first took it only from the stand-ins' counters, as one less the bucket's bytes over
  the bytes read, so as not to trust the store. In a storm it said 41 % while readers fetched everything from memory:
  the rest was recovery. Both figures are now shown, and the stand-ins' is called a floor.
- **nginx was not the size it was told to be.** With `max_size` at 512 MiB its cache reached 3.5 GB of a 4 GB set,
  because it trims at most every 10 s. With `inactive=1s` and an eager manager it still swings between 0.6 and 1.5 GB,
  after a first 10 s without trimming. The scenario now waits those out, and reports the cache's mean size.
- **The compressed day began with a full pool.** Writing the hot set in one burst sized the pool before the morning's
  load came, and the curve was flat. That scenario now starts from one object.

## What it still does not show

- The load stops at the end of the last phase, so the last long operations finish on a quieter store.
- Clients, gateways, instances and stand-ins share one machine's cores, and loopback has no delay.
- Flat out, readers of one object can share fetches, which the relay cannot. `moved_per_byte_read` shows how much.
- A second of the timeline has about a hundred reads or fewer, so its "p99" is close to that second's maximum.
