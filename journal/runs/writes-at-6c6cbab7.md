Record

# Writes and pipelines at 6c6cbab7

These were in the results until a run of 266d472c replaced the rows that ran in turn with b4d63ebe.

These are medians over the bare bucket's, for the same client, through an agent. Each cell has three runs on fresh seeds. Rows that have `b4d63ebe` ran in turn with it at `6c6cbab7`, on the same stand-ins, with up to 1 % withheld.
The other rows, and those with early parts, are of `a2702ca3`, with up to 4.4 %.
A pipeline's median rests on three pipelines, a large upload's on one, and a PUT's on 10 to 34 calls. All keys are new: an overwrite of over 4 KiB takes a second trip to the bucket.

    bin/mayfly bench writes --ways agents,early --scratch /dev/shm --duration 1s --rows put,cli,htslib,handoff.x1,whole.s5cmd,whole.crt,whole.ranges,task.100

| | the bucket, s | `b4d63ebe` | now | goal | with [early parts](../../docs/guide/agent.md#early-parts) | goal |
| --- | --- | --- | --- | --- | --- | --- |
| a PUT of 12 kB | 0.06 | 2.44, 2.93, 3.07 | **1.51, 1.48, 1.48** | 1.4 | | |
| of 1 MB | 0.07 | 2.65, 2.58, 2.56 | **1.21, 1.41, 1.30** | 1.15 | | |
| of 10 MB | 0.17 | 1.28, 1.27, 1.28 | 0.70, **0.71, 0.73** | 0.7 | | |
| 32 MB by the AWS CLI | 0.28 | 1.49, 1.57, 1.35 | **0.84, 0.93, 0.91** | 0.8 | **0.92, 0.81, 0.89** | 0.8 |
| 715 MB by the AWS CLI | 1.5 | | **1.06**, 0.90, 0.87 | 0.9 | **0.61**, 0.45, **0.51** | 0.5 |
| 10 to 64 MB by htslib | 0.66 | | **0.92, 0.90, 1.02** | 0.9 | **0.47**, 0.34, **0.43** | 0.35 |
| a hand-off to one stream | 0.77 | 0.50, 0.59, 0.55 | 0.32, 0.31, 0.35 | 0.45 | | |
| a Nextflow-like task, at 100 a second | 1.8 | 0.77, 0.78, 0.80 | **0.65, 0.63, 0.68** | 0.6 | | |
| whole pipelines, by s5cmd | 2.4 | 0.42, 0.39, 0.39 | 0.26, 0.32, 0.29 | 0.35 | 0.27, 0.28, **0.31** | 0.3 |
| by the Common Runtime | 1.7 | 0.76, 0.76, 0.73 | 0.43, 0.46, 0.44 | 0.6 | 0.44, 0.51, **0.88** | 0.55 |
| by a client that asks for all its ranges at once | 1.3 | 0.90, 0.95, 0.94 | 0.60, 0.55, 0.62 | 0.75 | 0.64, 0.67, **0.97** | 0.7 |
| the bucket's requests for the peak's uploads, $ an hour | | | **32.4, 31.7, 31.9** | 29 | **22.3, 22.5, 22.4** | 15 |

[Three earlier runs](writes-at-a2702ca3.md) gave the pipelines up to 0.36, 0.59 and 0.67. A p99 may be a quarter above the goal. Without early parts, only the hand-off's is further above among the rows that ran in turn, at **0.62 to 0.65**. With early parts, the last two pipelines' reach **0.91** and **0.96**. The clients are models of the real ones' requests.

One later run, near `06f92d91`, gave **0.81** for 32 MB, 0.87 for 715 MB and **0.97** for htslib. With early parts it gave **0.83**, 0.48 and **0.38**. The fees were **$32.1** and **$22.4**.
