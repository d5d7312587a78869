Stands

# Uploads by real clients

**The result: boto3 and the AWS CLI take about 0.9 of the bare bucket's time for a large upload, where they took 1.1 to 1.3.** The benchmark's model of the same client had always shown 0.9.

## The problem

[A script](trials/real-uploads.py) times real clients on the bare bucket, through an agent, and straight to a gateway. These are two uploads each at f7dd1c64, on 32 idle cores of an AMD EPYC.
The times of commands include their start, which is 0.7 s for the AWS CLI.

| | the bucket, s | through an agent | to a gateway |
| --- | --- | --- | --- |
| boto3, 32 MB; as an overwrite | 0.28; 0.30 | 0.97, 0.93; 0.90, 1.10 | 0.90, 0.90; 1.06, 1.04 |
| **boto3, 430 MB** | 1.21 | **1.24, 1.26** | **1.10, 1.12** |
| boto3, 200 MB in parts of 5 MiB, 32 at once | 0.65 | 1.14, 1.03 | 1.03, 0.97 |
| in parts of 16 MiB, 4 at once | 0.98 | 0.78, 0.82 | 0.68, 0.65 |
| boto3, 430 MB in parts of 64 MiB | 1.05 | 0.80, 0.84 | 0.74, 0.73 |
| boto3, one PUT of 3 MB; of 100 MB | 0.09; 1.30 | 1.17, 1.29; 0.33, 0.33 | 1.35, 1.39; 0.31, 0.30 |
| **the AWS CLI, 200 MB** | 1.27 | **1.12, 1.16** | **1.06, 1.07** |
| with the Common Runtime, 64 MB; 430 MB | 0.87; 1.17 | 1.08, 1.01; 0.99, 1.03 | 0.95, 1.02; 0.98, 1.08 |
| s5cmd, 32 MB; 430 MB | 0.52; 1.71 | 0.48, 0.52; 0.53, 0.52 | 0.49, 0.49; 0.51, 0.52 |
| s5cmd, 430 MB in parts of 8 MiB, 64 at once | 0.44 | 1.28, 1.06 | 1.22, 1.22 |

## Where the time went

[A patch](trials/trace-a-write.patch) notes each step. These are means in ms for parts of 8 MiB, on the same machine. The entry and the segments run side by side, from the last byte on.

| | the part arrives | its MD5 ends, and the agent is asked | its entry | its segments | in all |
| --- | --- | --- | --- | --- | --- |
| the benchmark's model of the CLI | 18 | 5 | 85 | 98 | 125 |
| boto3 | **115** | 4 | 82 | 87 | 213 |
| the AWS CLI | **143** | 2 | 82 | 81 | 237 |
| the limit: the slowest of four waits of 30 to 80 ms, after a link of 25 Gbit/s | 3 | 0 | 63 | 63 | 73 |

The gateway computed for 15 ms of boto3's 115, and waited for the client in the rest. Python's threads share one lock, so ten parts arrive as slowly as one of ten times the size.
The bare bucket hides that behind its own 93 ms of transfer. Here the entry needs the MD5, and every column ends in the last row, so about 100 ms follow the last byte.
The ten parts then wait together while the client is idle, and the convoy forms again in each round.

## The options

| | verdict |
| --- | --- |
| Log a part's intent before its body, and deal its segments by rows | Not built. Both are changes of format, and neither gains alone, since the two paths are equally long. Together they would take about 30 ms off a slow part. A rebuild would have to compute MD5s. |
| **Let the parts arrive in order**, by holding back their "100 Continue" | Chosen: [`stagger`](../internal/base/stagger/stagger.go). |
| The same for every client | Lost. s5cmd with 64 parts at once went from 1.01 to 1.05 and 1.17. A part of the model takes 16 ms with three arriving and 18 with ten, so a client that sends one round can only lose. |
| The same once an upload's parts have been slow, for any client | Not built. In a simulation it had half of the gain, because the first round's convoy is the worst. It would also help other clients behind a link of 10 Gbit/s or less. |

Three uploads each, in one cluster, with turns of 30 ms:

| parts arriving at once | boto3, 430 MB: through an agent | to a gateway | a part arrives, ms | the CLI, 200 MB | boto3, 32 MB |
| --- | --- | --- | --- | --- | --- |
| all ten | 1.34, 1.29, 1.17 | 1.16, 1.14, 1.10 | 115 | 1.13, 1.07, 1.15 | 0.91, 0.92, 0.89, 0.92 |
| three | 0.93, 0.93, 0.88 | 0.93, 0.92, 0.93 | 34 | 0.95, 1.18, 1.12 | 0.97, 0.94, 0.90, 0.91 |
| **two** | 0.91, 0.85, 0.99 | 0.83, 0.91, 0.91 | 31 | 1.11, 1.03, 1.02 | |

The CLI's parts outlasted those turns. In a later run it took 1.05 to 1.10 with no order, **0.88 to 0.94 with turns of 40 ms**, and 0.87 to 0.90 with 80.
A turn is 40 ms, because a longer one would bound a client whose single connections carry about 100 MB/s. A Python client whose single connections are slow gains nothing, and its first round of ten ends up to 160 ms later.
On four full cores the order changes nothing (1.26 and 1.23), since the parts then wait for the cores.

## What is left

[The results](runs/results-of-earlier-builds.md#real-clients) have today's figures.

- **Clients that send everything in one or two rounds take 1.0 to 1.2.** Their parts arrive in 40 to 50 ms, and the entry and the Complete follow in 90 each, where the bare bucket has 148 and 55.
  boto3 with 32 threads is among them. The order does not help it, and straight to a gateway it went from 1.03 and 0.97 to 1.08 to 1.13.
- **A burst of over 96 MiB for one gateway waits a round** for the window of [admission control](admission-control.md). With 64 parts at once, that added 12 ms to the mean part, and an eighth of the parts did not open their segments early.
- **On four cores for the client and the whole lab, large uploads took 1.1 to 1.5** at f7dd1c64. Mayfly's roles then need about as much processor time as the client and the bucket together.
