Stands

# The leader's queue: equal shares, and few batches on their way

## The problem

Eight streams of DeleteObjects made a PUT to another bucket take 6 to 16 times as long. The leader had one queue, in the order of arrival.

Sharing the queue is not enough. The leader sends up to 12 entries of 1,000 commands before the first is applied, and applies them in order.
So eight batches are soon all on their way, the queue is empty, and a PUT still waits for 8,000 deletes.

## Options

| rule | verdict |
| --- | --- |
| equal shares of each entry alone | on paper: it does nothing while the queue is short, as above. It is kept for when single writes overfill an entry |
| fewer deletes in each entry | on paper: what is on its way still grows with the slowness of the members |
| a limit on what any one user has on its way | on paper: with a slow bucket it would also throttle ordinary writes |
| **a limit on the batches on their way, while clients send single writes** | chosen: 200 in an entry, and 800 in all. Both are round numbers, and no others were tried |

A batch that has waited for 3 s stops yielding, since a commit is given up after 6. Batches may fill only four fifths of the queue.

## Measurements

A stress test deletes 30,000 keys in eight streams of batches, beside 10 PUTs of 1 kB a second to another bucket. The whole cluster had four cores, at a load average of 160.

| | calm PUT, median | beside the deletes, median; p99 | deletes a second |
| --- | --- | --- | --- |
| before | 84 ms | 1,349; 2,348 ms | 4,979 |
| after | 82 ms | 131; 206 ms | 6,205 |

With cores to spare, the limit holds deletes to about 800 for each trip to the bucket, for as long as others write. These are 50,000 keys in eight streams beside 20 PUTs a second, on 32 idle cores, once for each of two later builds:

| | calm PUT: median; slowest | beside the deletes | deletes a second |
| --- | --- | --- | --- |
| before [a crowd got more entries](small-requests.md) | 80; 87 ms | 90; 137 ms | 8,407 |
| after | 78; 91 ms | 91; 113 ms | 8,716 |

## One batch by itself

At first every batch yielded for 2 s after any single write. So a lone DeleteObjects of 1,000 keys just after a PUT took five entries, and gained nobody anything.
An outside reproduction, which needs one large entry, could no longer set its case up. A batch that finds no other on its way or in the queue now goes whole. The second table is from after that.

## Shares by cost

The queue and the entries are now [shared by records and bytes, between users first](bugs/one-user-fills-the-leaders-queue.md). The limits on batches count records.
