# What the fixes cost against 505ead59

**Method.** `mayfly up` with 32 instances of 128 MiB, on an otherwise idle virtual machine of 32 AMD EPYC cores. One boto3 client made one request at a time. Each commit had three runs on a new cluster, in turn.
A figure is the median of a run's calls, in milliseconds: 100 calls for the small objects, 40 copies, and 12 for 64 MiB. Reads went through the other gateway.
The backup was of those 830 MB, to the same server. The rebuild followed 1,000 more tiny PUTs, from wiping all members to the first answer. Those three are single calls.

| | 505ead59 | df386aa4 |
| --- | --- | --- |
| PUT of 1 kB | 76.9, 75.7, 77.6 | 76.5, 75.5, 82.5 |
| PUT of 100 kB | 80.4, 81.9, 82.7 | 83.8, 80.8, 86.5 |
| 64 MiB in parts | 1,106, 1,017, 1,241 | 1,121, 1,072, 1,259 |
| GET of 100 kB | 14.5, 12.1, 14.7 | 13.1, 12.3, 16.4 |
| GET of 64 MiB | 98.9, 85.6, 94.0 | 94.1, 85.8, 115.9 |
| copy | 84.0, 81.5, 83.4 | 83.0, 79.2, 84.1 |
| backup | 4,704, 4,803, 4,897 | 5,231, 5,265, 5,354 |
| backup again, with nothing new | 4,921, 4,803, 5,016 | 5,448, 5,519, 5,456 |
| rebuild | 7,178, 7,139, 7,074 | 7,113, 7,155, 7,347 |
| seconds that the cores waited for the host | 3.7, 0.3, 12.6 | 1.1, 0.5, 31.3 |

The same again, after the testers' finds had been mended:

| | 505ead59 | 78a03969 |
| --- | --- | --- |
| PUT of 1 kB | 78.0, 80.5, 77.7 | 77.8, 76.7, 76.9 |
| PUT of 100 kB | 81.0, 82.2, 82.9 | 80.1, 83.4, 81.1 |
| 64 MiB in parts | 1,095, 1,089, 1,154 | 1,121, 1,065, 1,084 |
| GET of 100 kB | 13.6, 14.3, 14.6 | 13.0, 12.4, 14.9 |
| GET of 64 MiB | 109.3, 89.7, 94.5 | 93.6, 88.0, 93.1 |
| copy | 82.1, 79.6, 82.4 | 78.0, 84.2, 81.8 |
| backup | 4,645, 4,723, 4,944 | 4,803, 5,156, 4,782 |
| backup again, with nothing new | 4,606, 4,607, 4,860 | 5,456, 5,630, 5,219 |
| rebuild | 6,903, 7,527, 6,983 | 7,203, 7,275, 7,488 |
| seconds that the cores waited for the host | 0.6, 0.3, 0.3 | 0.5, 0.2, 0.2 |

A backup takes up to a second longer. The other ranges overlap. Linked buckets, agents, KMS and heavy load were not measured.

The same, after [every version was given a claim](bugs/one-trip-trusts-the-bucket.md), members synced their notes, and backups read their targets:

| | 505ead59 | 572f48b0 |
| --- | --- | --- |
| PUT of 1 kB | 79.7, 78.4, 77.3 | 78.3, 79.0, 78.2 |
| PUT of 100 kB | 82.1, 81.1, 79.1 | **159.4, 159.7, 157.7** |
| 64 MiB in parts | 1,174, 1,068, 1,015 | 1,136, 1,202, 1,170 |
| GET of 100 kB | 12.5, 13.1, 11.1 | 13.8, 11.2, 12.6 |
| GET of 64 MiB | 105.7, 91.6, 84.9 | 84.6, 89.2, 91.4 |
| copy | 80.8, 81.8, 79.5 | **155.8, 158.4, 158.5** |
| backup | 5,143, 4,598, 4,741 | 5,236, 5,119, 5,196 |
| backup again, with nothing new | 4,952, 4,364, 4,653 | **6,124, 5,660, 5,620** |
| rebuild | 7,181, 7,330, 7,247 | **7,585, 7,685, 7,529** |
| seconds that the cores waited for the host | 0.2, 0.3, 0.2 | 0.2, 0.3, 0.3 |

A small PUT with segments and a copy take twice as long. A Complete has the same further trip, which these uploads hide. A rebuild takes about 0.3 s longer.
The backup's target was on the same fast server. A tester's second backup of 537 MB at 5 MB/s took 116 s, and 8 s with `--trust-target`.
