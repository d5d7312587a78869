Record

# Two hours of steady load

**At f7dd1c64, descriptors and waits did not drift, and the memory and disks of gateways and members were level in the second hour.** The agents' and the instances' memory still rose slowly, within their limits.

[The script](../trials/two-steady-hours.py) ran three gateways, two agents with caches and early parts, 20 instances of 128 MiB and a linked bucket, on the real clock and with no fault.
It made 278,598 requests, or 39 a second: PUTs of 3 kB to 11 MB, uploads in parts, copies, renames, reads whose bytes it checked, listings and deletes. About 2,000 objects were alive at any time.
The cluster had two cores, which were 35 to 46 % idle. A first start at 90 requests a second left only 18 % idle, and was stopped after a minute.

Each figure is the median of a quarter of an hour's samples, for the largest node of its role.

| quarter | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a gateway's memory, MB | 161 | 174 | 174 | 180 | 180 | 179 | 179 | 180 |
| a member's | 67 | 100 | 181 | 167 | 184 | 187 | 188 | 191 |
| an agent's | 99 | 114 | 115 | 127 | 127 | 129 | 129 | 131 |
| all instances', of 2,680 | 912 | 1,202 | 1,293 | 1,596 | 1,774 | 1,787 | 1,869 | 1,932 |
| a gateway's descriptors | 113 | 115 | 114 | 114 | 114 | 114 | 114 | 114 |
| a member's | 66 | 68 | 68 | 67 | 67 | 65 | 66 | 67 |
| an agent's | 27 | 28 | 27 | 28 | 27 | 27 | 27 | 27 |
| a member's disk, MB | 135 | 138 | 138 | 202 | 202 | 203 | 203 | 203 |
| the bucket, MB | 461 | 463 | 480 | 528 | 542 | 501 | 600 | 540 |
| a small PUT's median and p99, ms | 89, 253 | 90, 377 | 91, 730 | 93, 627 | 88, 370 | 88, 219 | 86, 174 | 87, 182 |
| a small GET's | 4, 118 | 5, 121 | 5, 123 | 6, 128 | 4, 114 | 4, 113 | 4, 116 | 4, 120 |
| a large GET's | 26, 187 | 30, 176 | 32, 176 | 34, 164 | 29, 162 | 28, 153 | 28, 150 | 28, 160 |

- The member's step of 64 MB is the size of a file of etcd's log, of which it keeps two and a spare.
- An instance's memory is one fixed mapping, whose pages count once they have been used. The smaller agent went from 99 to 128 MB, and was level only in the last two quarters. So two hours do not show where either ends.
- The writes' p99s were high in quarters 2 to 5, when other work loaded the machine's other cores and its disk. The longest wait was 2.8 s. The test suite shared the two cores from minute 69 to 95, and from minute 115.
- Gateways kept no scratch files. The agents' caches on disk were not sampled.

**19 writes got 507 in minute 68**, when another program filled the members' disk for four seconds. That is [as promised](../../docs/guide/catalog.md#disk-and-memory). No other request failed, no node restarted, and `fsck` found nothing leaked or missing.

## Nothing leaks

A later run, at 62376a93, took a heap profile of each node every two minutes, after a collection. It had two gateways and 14 instances of 64 MiB on one core, so that memory filled early, and made 211,000 requests in 52 minutes. None failed, and `fsck` was clean.

| minute | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- |
| all instances' arenas, of 392 MiB | 392 | 392 | 392 | 392 | 392 |
| the rest of their private memory, MiB | 133 | 134 | 134 | 135 | 134 |
| an agent's live heap, MiB | 41.1 | 41.9 | 42.5 | 43.2 | 43.9 |
| its goroutines | 29 | 40 | 33 | 25 | 23 |
| the two agents' resident memory, MiB | 152, 141 | 152, 145 | 156, 155 | 159, 157 | 160, 161 |
| the used pages of their tables, of 81 MiB | 36, 28 | 36, 28 | 36, 34 | 36, 34 | 36, 36 |

**Instances are level once their arenas have been used through.** The earlier rise was that.

**An agent's heap grows by 70 kB a minute, and that has an end.** Between minutes 10 and 34, all that grew in step with the requests was in two lists of the disk cache: its 32,768 ghosts, and the last objects of 16,384 paths.
By their sizes so far, they stop at about 10 MB together. The run ended before they were full. The rest of the rise is the table's pages, which count once a burst has used them.
Gateways' and members' live heaps moved between 77 and 98 MiB, and between 52 and 101. The members' one step was a table in Pebble's memory.
