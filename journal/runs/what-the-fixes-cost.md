Record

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

The same, after [every version was given a claim](../bugs/one-trip-trusts-the-bucket.md), members synced their notes, and backups read their targets:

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

The same near the end of the fixes, with an agent and a link too. Here a figure is of 60 tiny PUTs, 40 calls for the other small objects, 10 copies, or 6 calls for 64 MiB. No rebuild was timed.

| | 505ead59 | 1a9c80fb |
| --- | --- | --- |
| PUT of 1 kB | 78.0, 75.0, 79.2 | **81.3, 80.6, 80.8** |
| the same, of one key | 79.5, 81.7, 75.5 | 81.4, 84.0, 82.7 |
| PUT of 100 kB | 81.2, 83.6, 80.4 | **158.6, 160.2, 163.8** |
| copy | 82.6, 81.2, 82.0 | **154.1, 157.6, 160.7** |
| 64 MiB in parts | 1,195, 1,076, 1,129 | 1,182, 1,213, 1,258 |
| GET of 100 kB | 3.9, 3.9, 4.2 | 3.8, 3.8, 4.2 |
| GET of 64 MiB | 167.6, 66.9, 69.4 | 56.7, 59.1, 70.4 |
| backup | 4,661, 5,097, 5,090 | **5,228, 5,273, 5,290** |
| agent: PUT of 100 kB | 80.7, 82.2, 83.1 | **161.0, 161.4, 164.2** |
| agent: copy | 81.2, 85.4, 88.8 | **158.7, 154.5, 156.0** |
| agent: 64 MiB in parts | 1,171, 1,136, 1,136 | 1,148, 1,197, 1,260 |
| agent: GET of 100 kB | 3.3, 4.2, 4.5 | 4.2, 4.0, 4.2 |
| agent: GET of 64 MiB | 239.3, 66.4, 64.4 | 66.3, 63.0, 71.7 |
| link: PUT of 100 kB | 130.7, 122.3, 123.3 | 129.6, 126.6, 122.3 |
| link: copy | 1,004, 1,005, 1,007 | 1,013, 996, 997 |
| link: 64 MiB in parts | 1,214, 1,135, 1,148 | **1,325, 1,261, 1,313** |
| link: GET of 100 kB | 124.8, 118.5, 125.8 | 120.7, 123.4, 120.5 |
| link: GET of 64 MiB | 357.4, 241.1, 222.2 | 217.9, 218.4, 233.5 |

Bold rows are slower in every run. A linked upload in parts takes about 0.15 s more; its start now [looks at its key](../bugs/linked-upload-is-dated-by-its-start.md). KMS was not timed.
On three busy cores a small PUT took about 6 ms of processor time in all processes, against 3.3, in one run each. That was not traced.

The same after the last change to the product. Here a figure is of 40 calls for the small objects, and a batch is one call that deletes 40 keys.

| | 505ead59 | beecf9ca |
| --- | --- | --- |
| PUT of 1 kB | 76.4, 76.9, 76.0 | **82.5, 80.9, 81.9** |
| PUT of 100 kB | 84.8, 83.3, 83.9 | **162.8, 162.2, 163.1** |
| copy | 81.2, 83.6, 80.8 | **155.9, 154.9, 159.7** |
| 64 MiB in parts | 1,265, 1,101, 1,140 | 1,218, 1,324, 1,210 |
| GET of 100 kB | 5.0, 3.0, 4.7 | 2.9, 5.0, 4.1 |
| GET of 64 MiB | 73.4, 56.4, 54.1 | 60.2, 65.8, 55.8 |
| batch | 77.2, 79.5, 94.1 | 85.8, 86.9, 81.3 |
| backup | 5,093, 4,870, 4,926 | **5,752, 5,623, 5,584** |
| agent: PUT of 1 kB | 78.0, 78.6, 80.6 | 77.9, 84.1, 82.2 |
| agent: PUT of 100 kB | 86.6, 82.7, 83.3 | **167.5, 163.7, 165.0** |
| agent: copy | 81.1, 80.8, 84.2 | **162.0, 146.8, 156.8** |
| agent: 64 MiB in parts | 1,210, 1,019, 1,181 | 1,137, 1,261, 1,290 |
| agent: GET of 100 kB | 5.1, 3.4, 4.7 | 4.1, 3.4, 3.9 |
| agent: GET of 64 MiB | 280.6, 60.3, 62.8 | 69.0, 69.4, 66.6 |
| agent: batch | 89.7, 71.8, 91.9 | 79.8, 83.2, 83.1 |
| link: PUT of 1 kB | 129.5, 123.6, 130.2 | 126.2, 134.9, 129.2 |
| link: PUT of 100 kB | 130.4, 126.3, 122.9 | 126.7, 126.5, 123.5 |
| link: copy | 1,010, 1,001, 997 | 1,000, 1,003, 999 |
| link: 64 MiB in parts | 1,234, 1,233, 1,160 | **1,278, 1,357, 1,324** |
| link: GET of 100 kB | 123.0, 125.0, 118.5 | 117.0, 124.7, 123.1 |
| link: GET of 64 MiB | 279.2, 222.8, 230.8 | 228.3, 219.1, 229.9 |
| link: batch | 336.3, 309.6, 329.3 | 347.6, 307.2, 327.4 |

A backup now takes about 0.7 s longer than in 505ead59, where it had taken 0.2 s. The probe of its copies is the likely cause, but was not timed by itself.
