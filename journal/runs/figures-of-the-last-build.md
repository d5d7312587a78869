Record

# The figures of the last build

[The results](../../docs/results.md) have the sound runs of b37724ed, and this entry has the rest. They ran on three virtual machines of 32 cores, one after another, by [one script](../trials/figures.sh).
On each, the hypervisor began to withhold 9 to 60 % of the cores at some time. No operation failed, but for writes under overload. Times are in ms.

## A fifth of the peak, in turn

The runs are in their order. e5706160 differs from b37724ed's programs only in slow motion: a slowed gateway had counted two cores where they stood for eight, which since 937c79fe made it spill reads sooner.
That is the likely cause of the loss in the first pair. **It is not proved**, since the pairs that were to prove it were starved. In the one calm run of e5706160, no small read took over 79 ms.

| build | seed | withheld under load, % | small p99s | medium p99s | large p99s | $ an hour |
| --- | --- | --- | --- | --- | --- | --- |
| b4d63ebe | 7114 | 0.3 | 73, 71, 70 | 313, 236, 234 | 360, 810, 934 | 93 |
| b37724ed | 7114 | 0.0 | 120, 113, 109 | 250, 238, 238 | 359, 758, 922 | 93 |
| b4d63ebe | 7115 | 0.4 | 89, 62, 75 | 333, 307, 294 | 675, 657, 755 | 94 |
| b37724ed | 7115 | 62 | 4,817, 3,925, 2,519 | 9,185, 6,526, 5,871 | 9,659, 6,057, 6,453 | 250 |
| b4d63ebe | 7116 | 47 | 565, 545, 593 | 1,810, 1,878, 2,015 | 3,933, 3,356, 3,328 | 182 |
| b37724ed | 7116 | 22 | 212, 168, 210 | 801, 593, 577 | 703, 563, 566 | 103 |
| b4d63ebe | 7114 | 21 | 349, 257, 310 | 1,077, 713, 916 | 1,255, 1,150, 1,176 | 104 |
| e5706160 | 7114 | 9 | 136, 94, 135 | 533, 451, 330 | 396, 1,170, 1,161 | 96 |
| b4d63ebe | 7115 | 30 | 425, 344, 370 | 1,720, 1,474, 1,064 | 1,605, 1,525, 1,663 | 123 |
| e5706160 | 7115 | 42 | 563, 482, 541 | 2,323, 1,774, 2,135 | 1,764, 1,932, 2,083 | 131 |
| b4d63ebe | 7116 | 45 | 452, 318, 391 | 1,430, 1,339, 876 | 1,923, 1,339, 1,655 | 136 |
| e5706160 | 7116 | 0.8 | 79, 71, 77 | 279, 376, 233 | 391, 323, 328 | 89 |

On hosts, the three slowest small reads were of one old file of 56 MB that twelve machines read at once. Two waited for a relay, and one for its gateway's link and socket.

## Runs of b37724ed that the hypervisor spoiled

| run | withheld, % | what it gave |
| --- | --- | --- |
| cold reads, Mayfly's p50 and the bucket's | 30 | A seek took 78 and 54, a region 115 and 112, a query 284 and 239, 10 MB in ten ranges 135 and 96, and 100 MB 247 and 197. A link's first reads took 66 and 63, 125 and 117, 297 and 261, 146 and 100, and 217 and 193 |
| small reads from instances | 30 | 4 KiB took 45 and 3.7 calls. A query took 182 and 33 calls |
| copies, and the bucket's | 30 | Into a link, 20 kB took 228 and 62, and 350 MB 1,917 and 919. A move of 2 GB took 3,172 and 3,894 |
| a reference of 500 MB | 28 | 32 ranges from the bucket took 567, the first read 775, a repeated one 398, and four streams 326. For 300 tasks, gateways sent 1.00 times the file |
| the mount | 9 on average | FUSE's ceiling took 922 for the BAM and 3,444 for 1 GiB, and the mount 683 and 5,033. A task took 3,109, against 3,726 staged, 8,612 by rclone and 5,951 by s3fs. 30 regions fetched 26 MB |
| overload | 23 | No read failed. Their p99s were 498 to 907 at twice the capacity, and 1,279 to 4,188 at four times, where 56 to 78 % of the writes failed. The flood kept 67 % |
| b4d63ebe's processor time, in the gateway | 43, 4 and 4 | A GB took 1.7 core-seconds from memory, 3.9 from instances and 7.8 to write |

The crowd is in the results, although it was starved too. Instances sent 4.0 copies of its old file and the bucket 0.7, although [nothing was restarted](../trials/crowd-without-a-restart.patch).
Its old, linked case was left out. With four machines, at f3fee005, instances sent none of that file, because a linked file that is read in ten ranges now enters memory only at its second read.

**No time was left** for upkeep, the peak in real time, the report's estimate, or a calm repeat of the cold reads.

## Rehearsals

These had other work on the same cores, and were of earlier builds. At 649483eb the mount read at 68 and 79 % of FUSE's ceiling, its task took 0.46 of the staged time, and a sort 2.0 times a local disk's.
Overload then had p99s of 1,854 to 2,689 at twice the capacity, and the flood kept 61 %. The report's estimate for boto3's download of 40 MB was 59 % too low. A first rehearsal of upkeep reached its time limit, and one of the mount lacked samtools.
