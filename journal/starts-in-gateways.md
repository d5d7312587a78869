Stands

# A gateway's cache keeps the start of each object longest

## The problem

A download of 10 to 64 MB that finds all of its bytes in gateways waits for no wake-up, and one that lacks a single stripe waits for a whole one.
A plain LRU cache gave as much room to the middle of a file of 2 GB, whose holders wake while earlier bytes are being sent.

## The rule

Pieces in about the first 64 MB of an object may stay idle eight times as long as the rest. The pool has [the same rule](misses.md), with a factor of three.

A fixed share for starts would let old ones keep out a reference that is read all the time. A ratio of idle times does not, and needs no setting.
Starts are 42 % of the bytes that pipelines write. So by arithmetic they get 85 % of a full cache, and stay twice as long as under plain LRU, while the rest stays a quarter as long.
The guide's 7 GB in each of 24 gateways then hold about one minute of starts. Five minutes need 38 GB in each.

## Figures

**The goal, a p99 of 40 ms for small reads whose start is in a gateway, is missed.** These are p99s in ms for one stream, ten ranges and the CLI, with every byte from gateways' caches.

    mayfly-lab peak --reads 0 --seed N --duration 8s --warmup 2s --old 0 --cache 7GB --no-bucket

| | seed | 1a3612a1 | withheld | 96899ffe | withheld |
| --- | --- | --- | --- | --- | --- |
| a fifth of the peak, slowed 4 times on 32 cores | 821 | 131, 159, 169 | 0 % | 182, 158, 198 | 37 % |
| | 822 | 69, 71, 115 | 14 % | 67, 40, 78 | 8 % |
| | 823 | 202, 155, 172 | 15 % | 127, 93, 105 | 4 % |
| a twelfth, slowed 16 times on 4 cores, with two gateways | 812 | | | 45, 54, 45 | 4 % |

A cell has 48 to 130 reads. Medians were 15 to 26 ms, but 45 to 55 in the run with 37 % withheld. No operation failed.
In the runs at a fifth, nearly all of the slowest small reads met a host whose cores were full, and waited for relays or for sending. So what is left is processor time.

**These runs do not show what the rule gains.** They are too short to fill the caches, and the two builds differ in much else. Only `TestTheStartsOfObjectsStayEightTimesAsLongAsTheRest` shows it at work.
A run of several minutes, with reads that come minutes after their writes, has not been played.
