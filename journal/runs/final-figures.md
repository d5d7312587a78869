Record

# The last figures for writes, neighbours and the catalog

These are the summaries behind [the results](../../docs/results.md), one run each, on an Intel Xeon of 32 virtual cores. The build is 84ee85f1 with one later fix to linked keys' locks.
The hypervisor withheld 2 % during the pipelines, and under 0.5 % otherwise. Tests ran on four of the cores, and the larger catalog ran on 14 beside the pipelines and the direct writes, which had 14 others.

## Writes

`mayfly bench writes --duration 5s --scratch /dev/shm --seed 505`, and then with `--ways gateways --up=--witnessed`:

    == p50/p99 in ms, their ratios to the bucket's (! misses the goal), and its fees in $ a million ==
    row         n   bucket    $   goal gateways  ratio      $    agents    ratio      $
    put.1kB     170 59/81     5   1.35 76/92     1.30/1.13  14   75/92     1.28/1.14  14
    delete      170 58/81     1   1.35 77/91     1.31/1.12  14   73/93     1.26/1.14  14
    put.12kB    170 59/83     5   1.45 79/96     1.33/1.16  19   78/95     1.33/1.16  19
    put.100kB   170 55/82     6   1.45 79/93     1.45!/1.14 19   79/92     1.44/1.12  19
    put.1MB     170 69/93     5   1.45 83/97     1.19/1.04  19   83/98     1.20/1.04  19
    put.10MB    50  173/194   7   0.85 123/139   0.71/0.72  39   120/140   0.69/0.72  40
    cli.small   30  270/317   33  1.05 286/307   1.06!/0.97 98   288/314   1.07!/0.99 100
    htslib      30  645/1499  43  0.95 675/1394  1.05!/0.93 160  668/1384  1.04!/0.92 159
    linked.1kB  170 56/82     6   1.99 117/163   2.09!/1.99 19   121/167   2.17!/2.03 19
    linked.10MB 50  170/190   6   1.32 224/261   1.32/1.37  26   238/268   1.40!/1.41 26
    linked.cli  30  281/320   33  1.2  303/358   1.08/1.12  76   311/348   1.11/1.09  76
    handoff.x1  45  740/2307  28  0.5  300/1439  0.41/0.62  106  301/1465  0.41/0.64! 107
    handoff.cli 45  554/1710  29  0    299/1402  0.54/0.82  108  300/1490  0.54/0.87  108
    task        500 1798/1979 73  0.8  1077/1196 0.60/0.60  23   1078/1166 0.60/0.59  23
    cli.large   5   2016/3314 693 1    1861/2909 0.92/0.88  2273 1772/2867 0.88/0.87  2296
    failed=0 late_puts=0 cores=14 busy=16% withheld=0.0%

    == p50/p99 in ms, their ratios to the bucket's (! misses the goal), and its fees in $ a million ==
    row         n   bucket    $   goal gateways  ratio       $
    put.1kB     170 55/81     5   1.35 140/196   2.56!/2.41! 14
    delete      170 57/81     1   1.35 144/166   2.54!/2.05! 14
    put.12kB    170 59/83     5   1.45 161/183   2.70!/2.22! 26
    put.100kB   170 57/83     6   1.45 159/186   2.80!/2.24! 25
    put.1MB     170 65/93     5   1.45 167/281   2.55!/3.01! 26
    put.10MB    50  167/194   7   0.85 202/267   1.21!/1.38! 49
    cli.small   30  275/318   33  1.05 516/628   1.88!/1.98! 111
    htslib      30  675/1520  43  0.95 1249/2586 1.85!/1.70! 172
    linked.1kB  170 58/83     6   1.95 148/192   2.56!/2.33  20
    linked.10MB 50  167/193   6   1.33 229/262   1.37!/1.35  24
    linked.cli  30  282/312   33  1.19 383/478   1.36!/1.53! 77
    handoff.x1  45  720/2345  28  0.5  517/2416  0.72!/1.03! 121
    handoff.cli 45  563/1778  29  0    512/2593  0.91/1.46   122
    task        500 1793/1981 73  0.8  1906/2061 1.06!/1.04! 25
    cli.large   5   2018/3267 693 1    2756/4454 1.37!/1.36! 2541
    failed=0 late_puts=0 cores=14 busy=12% withheld=0.0%

The write path hardly changed after [the disturbed run](../last-milliseconds.md#the-whole-table), so the difference is probably the host's. On an AMD EPYC, small uploads and htslib's [took 1.14](whole-pipelines.md).

## The pipeline that loses

`mayfly bench --rows scatter.x10 --against direct --duration 20s --scratch /dev/shm --seed 505`:

    == p50/p99 in ms; gain is direct over mayfly ==
                       n   mayfly    gain      direct
    scatter.x10 10-64  290 85/504    1.30/0.31 111/159
    scatter.x10 64-512 63  115/707   2.32/0.81 267/572
    write cli 10-64    147 376/682   0.71/0.47 267/323
    write cli 64-512   19  626/1543  0.74/0.66 463/1025
    write htslib 10-64 44  881/1658  0.76/0.62 673/1027
    whole scatter.x10  13  2696/4426 0.69/0.70 1869/3083
    per GB      mem% floor GB-s calls PUTs GETs cpu:gw inst agent client
    scatter.x10 97   87    22.6 293   125  245  2.55   0.80 -     0.37
    wrong_reads=0 failed_reads=0 failed_writes=0

**Wrong guess: that this row lost only because five rows' bursts coincided.** It loses alone too. Slowed four times it had taken 0.85, so its bursts are probably short of processor time.

## Neighbours

    the quiet user's p99, ms  n    calm  in a flood of GETs   of PUTs               (goal: 3 times, or 25 ms more)
    read.10MB.x1              36   40    54 (1.4 times) met   80 (2.0 times) met
    read.1MB.head             600  4     16 (4.0 times) met   50 (12.7 times) MISS
    read.1MB.x1               180  32    40 (1.2 times) met   103 (3.2 times) MISS
    write.10MB                12   142   219 (1.5 times) met  313 (2.2 times) met
    write.1MB                 60   96    114 (1.2 times) met  162 (1.7 times) met
    The greedy user read 19.9 GB and wrote 5.6, and got SlowDown 175 times.
    another user writes twice what the fleet holds:  hot data in memory 100 % before,  100 % after;  goal 90 met
    the same user scans that much once:              hot data in memory 100 % before,  100 % after;  goal 90 met
    another user scans it twice:                     hot data in memory 100 % before,  100 % after;  goal 90 met

## The catalog

Lookups had stood at 84,800 a second because the benchmark's callers shared one lock. The store did not change. Three members, with 20 million objects:

    20000000 objects
      generating                     49.5 s
      first answer, every disk lost  6.3 s
      then, until a majority has it  7.2 s
      HEAD meanwhile                 p50 1.47ms  p99 206.44ms  max 251.97ms  0 of 649 failed
      a member's database            5.07 GB
      catalog-0's memory             0.09 GB, and 0.19 at most
      catalog-1's memory             0.14 GB, and 0.22 at most
      catalog-2's memory             0.49 GB, and 0.49 at most
    HEAD, 5000 a second: the ratio of p99s is 1.17
      nearly empty  p50 1.52ms  p99 3.78ms  max 10.1ms  0 of 25000 failed
      full          p50 1.49ms  p99 4.43ms  max 11.24ms  0 of 25000 failed
    commit, 1000 a second: the ratio of p99s is 0.99
      nearly empty  p50 83ms  p99 105.57ms  max 182.87ms  0 of 5000 failed
      full          p50 83.52ms  p99 104.79ms  max 189.42ms  0 of 5000 failed
    LIST of 1,000, 10 a second: the ratio of p99s is 0.87
      nearly empty  p50 24.63ms  p99 32.97ms  max 33.01ms  0 of 50 failed
      full          p50 23.79ms  p99 28.67ms  max 28.97ms  0 of 50 failed
    200 tasks a second
      HEAD          p50 1.67ms  p99 5.78ms  max 14.07ms  0 of 9500 failed
      commit        p50 82.88ms  p99 105.14ms  max 109.29ms  0 of 6000 failed
      LIST of 100   p50 4.19ms  p99 7.97ms  max 13.61ms  0 of 500 failed
    20000000 objects, the members alone
      lookups             1 callers    1236 a second on 2.7 cores  p50 800µs  p99 1.22ms  max 6.69ms  0 of 6180 failed
      lookups          1024 callers  307812 a second on 12.9 cores  p50 3.07ms  p99 10.4ms  max 28.64ms  0 of 1539060 failed
      listings of 100     1 callers     916 a second on 2.7 cores  p50 1.08ms  p99 1.55ms  max 6.71ms  0 of 4579 failed
      listings of 100    64 callers   26023 a second on 13.5 cores  p50 2.1ms  p99 8.05ms  max 32.93ms  0 of 130113 failed
      commits             1 callers      14 a second on 1.7 cores  p50 72.15ms  p99 84.21ms  max 84.59ms  0 of 72 failed
      commits          4000 callers   32130 a second on 6.7 cores  p50 122.6ms  p99 171.09ms  max 206.33ms  0 of 160648 failed
      catalog-0's memory             0.27 GB, and 0.27 at most
      catalog-1's memory             1.89 GB, and 1.89 at most
      catalog-2's memory             1.53 GB, and 1.53 at most
      a wiped follower answers again 9.3 s
      HEAD meanwhile                 p50 1.51ms  p99 16.72ms  max 23.67ms  0 of 75000 failed
      commit meanwhile               p50 84.07ms  p99 118.58ms  max 215.24ms  0 of 15000 failed
      LIST of 1,000 meanwhile        p50 21ms  p99 33.11ms  max 33.54ms  0 of 150 failed
      a wiped leader answers again   9.3 s
      HEAD meanwhile                 p50 1.54ms  p99 116.63ms  max 334.99ms  0 of 75000 failed
      commit meanwhile               p50 83.54ms  p99 324.47ms  max 465.46ms  0 of 15000 failed
      LIST of 1,000 meanwhile        p50 19.76ms  p99 118.09ms  max 347.69ms  0 of 150 failed
    20000000 objects
      first answer, every disk lost  8.9 s
      then, until a majority has it  5.8 s
      HEAD meanwhile                 p50 1.77ms  p99 232.94ms  max 253.87ms  0 of 501 failed
      catalog-0's memory             0.20 GB, and 0.30 at most
      catalog-1's memory             0.24 GB, and 0.30 at most
      catalog-2's memory             0.17 GB, and 0.24 at most
      a day's sweep, catalog side    18.6 s

One member, with 100 million. Its 120,000 commits probably caused only small compactions, which were not counted.

    100000000 objects
      generating                     111.4 s
      first answer, every disk lost  6.4 s
      then, until a majority has it  9.6 s
      HEAD meanwhile                 p50 1.67ms  p99 302.43ms  max 323.28ms  0 of 270 failed
      a member's database            6.75 GB
      catalog-0's memory             0.81 GB, and 0.81 at most
    HEAD, 5000 a second: the ratio of p99s is 1.13
      nearly empty  p50 1.07ms  p99 7.96ms  max 31.39ms  0 of 300000 failed
      full          p50 1.14ms  p99 9.03ms  max 28.71ms  0 of 300000 failed
    commit, 2000 a second: the ratio of p99s is 0.99
      nearly empty  p50 83.76ms  p99 157.14ms  max 213ms  0 of 120000 failed
      full          p50 83.85ms  p99 156.32ms  max 210.25ms  0 of 120000 failed
    LIST of 1,000, 10 a second: the ratio of p99s is 0.99
      nearly empty  p50 20.05ms  p99 36.09ms  max 43.56ms  0 of 600 failed
      full          p50 19.4ms  p99 35.67ms  max 42.1ms  0 of 600 failed
      checkpoint written             gateway=gateway-0 entry=1286 objects=100002000 new_bytes=4881561 took=1.223200781s
      checkpoint written             gateway=gateway-0 entry=2767 objects=100002000 new_bytes=8941994 took=1.594812376s
      checkpoint written             gateway=gateway-0 entry=4664 objects=100002000 new_bytes=12888178 took=1.47662983s
    200 tasks a second
      HEAD          p50 1ms  p99 8.18ms  max 22.67ms  0 of 114000 failed
      commit        p50 83.13ms  p99 105.45ms  max 124.47ms  0 of 72000 failed
      LIST of 100   p50 2.65ms  p99 9.68ms  max 18.56ms  0 of 6000 failed
    100000000 objects, the members alone
      lookups             1 callers    2157 a second on 3.0 cores  p50 450µs  p99 750µs  max 8.31ms  0 of 10786 failed
      lookups          1024 callers  203744 a second on 8.2 cores  p50 4.52ms  p99 14.13ms  max 27.48ms  0 of 1018721 failed
      listings of 100     1 callers    1474 a second on 2.9 cores  p50 650µs  p99 1.04ms  max 10.19ms  0 of 7370 failed
      listings of 100    64 callers   21485 a second on 7.0 cores  p50 2.48ms  p99 10.82ms  max 29.18ms  0 of 107424 failed
      commits             1 callers      15 a second on 2.1 cores  p50 70.97ms  p99 82.13ms  max 82.33ms  0 of 73 failed
      commits          4000 callers   32391 a second on 6.0 cores  p50 122.37ms  p99 168.45ms  max 198.16ms  0 of 161957 failed
      catalog-0's memory             1.71 GB, and 1.71 at most
    100000000 objects
      first answer, every disk lost  7.6 s
      then, until a majority has it  8.8 s
      HEAD meanwhile                 p50 1.38ms  p99 283.94ms  max 293.81ms  0 of 272 failed
      catalog-0's memory             0.72 GB, and 0.72 at most
      a day's sweep, catalog side    36.6 s
