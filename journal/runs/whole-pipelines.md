Record

# Whole pipelines against other stores, and what an upload still waits for

## The problem

At `45033b0` a whole pipeline finished later than on the bare bucket. Writes have since become much quicker, but nobody had timed whole pipelines again, or ever put MinIO and SeaweedFS beside them.
And an upload of 10 to 64 MB by the AWS CLI still takes 1.14 times the bucket's time, against a goal of 1.05.

## The method

[`compare.sh`](../../lab/bench/compare/compare.sh) plays the five rows of `make bench` side by side, each at a quarter of its rate. One after another, five rows, six stores and three runs would take over an hour.
The price is that five clusters share the cores, which costs Mayfly more than it costs the bucket.

- `7e1254d` is older than `--product` supports, so it runs on its own stand-ins. Those do not limit a function's calls.
- SeaweedFS 4.18 held writes for 13 s after its start, and answered some with 500. It makes no further volumes in its first 15 s, so the script waits.
- **A mistake:** at first all rows had one seed. `scatter.x1` and `scatter.x10` then had every burst at the same instant, and so had the two `shared` rows.

## Figures

These are medians of a whole pipeline in ms, from single runs of 4 to 8 pipelines in a row, or 16 to 36 in `cli`. No operation failed.

| 32 cores, real time, **with that mistake** | `scatter.x1` | `scatter.x10` | `shared.x1` | `shared.x10` | `cli` |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 3,623 | 1,530 | 1,027 | 638 | 510 |
| `7e1254d` | 3,821 | 4,012 | 528 | 647 | 580 |
| `45033b0` | 3,855 | 3,494 | 860 | 774 | 767 |
| Mayfly, with 1.9 % withheld | 1,618 | **2,028** | 345 | 359 | 438 |
| SeaweedFS in RAM | 1,786 | 1,488 | 429 | 402 | 177 |
| MinIO in RAM | 480 | 333 | 199 | 183 | 49 |

| each row alone, at 400 MB/s, slowed four times on four cores | | | | | |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 4,596 | 1,708 | 886 | 447 | 518 |
| Mayfly | 1,331 | 1,452 | 331 | 337 | 315 |

A scatter in ten ranges has the least to gain. It writes three times in a row, which is about two thirds of its time on the bucket, and Mayfly must wait for the same bucket.

## What an upload waits for

The commit "Time each step of a write, with three variants behind a switch" has the timers. These are medians in ms, in the direct way, on four shared cores. One request to the bucket takes 57.

| | in all | of which |
| --- | --- | --- |
| Create | 77 | 68 for the slower of its entry's two copies and the guard's look; about 6 for the log's pace and earlier entries; 2 for the catalog and the client |
| Complete | 85 | the slower of its entry, 77, and its HEADs, 79; about 4 for three reads of the catalog and the resolution |

Nearly all of the 48 ms are thus the slowest of several requests, and a promise rests on each of those. Only sending each twice would shorten that, which [raises the fees](../what-a-write-waits-for.md#what-was-rejected).
A Create that waits for no entry would be answered without the bucket, and a rebuild would lose its upload.

## Tried, and left out

The variants took turns every 0.7 s within one run, on 32 quiet cores. Each cell has the medians of receiving a part and of the whole part, over 45 to 200 parts.

| | htslib's, 5 MiB | of small uploads, 8 MiB | of large uploads |
| --- | --- | --- | --- |
| as it is | 6.8, 109 | 12.8, 135 | 12.0, 136 |
| hashing waits until the body has arrived | 7.1, 113 | 12.1, 137 | 12.0, 136 |
| a second goroutine deals rows into columns | 4.7, 111 | 11.7, 141 | 9.0, 132 |
| both | 4.4, 106 | 12.4, 140 | 8.8, 135 |

The second goroutine saves 2 to 3 ms of receiving, which does not show in the parts, and nothing for a sender that is slower than 5 Gbit/s. In that run small uploads and htslib's took 1.14 times the bucket's time, and large ones 0.96.

- **One look of the guard for an entry, not two.** A PUT of 1 kB took 77, 78, 78 and 78 ms, against 76, 77, 77 and 77, each over 680 PUTs. Its goal is 77, and the second look costs $0.07 an hour, so it stays.
- **Bypassing a home that has the pieces only from a backlog of 40 ms, not 2.** One slowed run of `scatter.x10` had fetched a quarter of its bytes from the bucket. That did not come again, and a pipeline took 1,334 ms with the change and 1,290 without.

These were not built:

- **Sending a segment while its part arrives** would hide the 7 to 13 ms of receiving. It needs the checksum in a trailer, through every wrapper of the bucket, and by arithmetic small uploads would still take 1.09.
- **Guessing that a linked key is absent** would save a small PUT its HEAD. But a wrong guess that is held up could then undo a direct delete, which today's condition prevents.

## Wrong guesses

- *An agent adds 7 ms to a PUT of 1 kB.* In those four runs it added 0 to 1. The 7 came from 170 PUTs on a disturbed host.
- *PUTs of 100 kB and 1 MB sometimes take a second trip.* With timers on every step, none of 527 did, and the p99s were 100 and 108 ms.
- *Admission holds up a scatter's burst.* Of 344 stripes none waited for memory, and under 3 % for a turn.
- *Page faults slow a new gateway's bursts.* They were 4.5 % of the gateways' time.

## Three seeds at 84ee85f1

On 32 cores of an AMD EPYC; nothing failed. The columns are the store, the row, its pipelines, and then p50/p99 in ms of a whole pipeline, small reads, medium reads and small uploads.

    45033b0 scatter.x1 7 4280/9823 86/335 233/550 699/1083
    45033b0 scatter.x10 5 5962/7889 219/1185 216/1407 745/1032
    45033b0 shared.x1 10 912/5300 83/172 303/602 472/925
    45033b0 shared.x10 12 1334/3862 125/367 260/645 806/940
    45033b0 cli 42 716/2818 55/157 248/403 605/941
    7e1254d scatter.x1 7 3569/9315 222/775 307/891 492/1010
    7e1254d scatter.x10 5 4548/6718 280/847 378/991 446/1090
    7e1254d shared.x1 10 580/4571 89/172 601/1011 417/514
    7e1254d shared.x10 12 1151/3614 256/545 637/919 566/760
    7e1254d cli 42 567/2525 65/166 307/824 431/787
    minio scatter.x1 7 513/780 27/91 206/282 35/66
    minio scatter.x10 5 390/744 45/154 51/210 45/85
    minio shared.x1 10 123/484 40/88 248/353 27/32
    minio shared.x10 12 131/276 59/149 97/106 29/34
    minio cli 42 49/221 14/31 39/90 29/55
    seed 501 busy=38% withheld=0.4%
    bucket scatter.x1 7 4963/7953 280/740 2295/3128 263/321
    mayfly scatter.x1 7 2803/5751 96/436 179/668 446/632
    bucket scatter.x10 5 2546/3242 107/161 270/633 269/331
    mayfly scatter.x10 5 2951/4282 126/699 122/710 388/632
    bucket shared.x1 10 831/5220 353/553 2672/4351 273/279
    mayfly shared.x1 10 424/3024 53/325 410/545 293/446
    bucket shared.x10 12 503/2182 117/222 285/415 282/311
    mayfly shared.x10 12 692/2182 101/274 270/598 364/400
    bucket cli 42 509/1963 217/250 514/957 268/307
    mayfly cli 42 448/1479 51/181 223/361 355/495
    seaweedfs scatter.x1 7 1417/2740 45/151 301/478 142/263
    seaweedfs scatter.x10 5 1851/2239 63/370 81/621 242/675
    seaweedfs shared.x1 10 258/2409 66/131 447/504 96/126
    seaweedfs shared.x10 12 346/1154 127/245 211/283 115/150
    seaweedfs cli 42 148/1009 19/205 80/364 114/278
    seed 501 busy=26% withheld=1.9%
    45033b0 scatter.x1 6 2917/9958 114/201 162/395 620/766
    45033b0 scatter.x10 8 2763/5993 107/317 114/538 607/864
    45033b0 shared.x1 10 629/2202 66/206 335/360 561/730
    45033b0 shared.x10 11 800/3252 73/140 184/296 551/659
    45033b0 cli 58 617/1999 45/125 150/395 544/746
    7e1254d scatter.x1 6 2829/9874 246/386 260/931 485/924
    7e1254d scatter.x10 8 2810/5912 223/1293 228/1331 483/746
    7e1254d shared.x1 10 560/2870 105/284 832/867 409/541
    7e1254d shared.x10 11 786/3137 94/327 340/640 389/586
    7e1254d cli 58 562/2000 75/259 211/469 447/722
    minio scatter.x1 6 492/1009 35/158 135/396 39/61
    minio scatter.x10 8 366/535 35/151 33/223 41/114
    minio shared.x1 10 113/666 53/94 478/505 30/49
    minio shared.x10 11 141/375 62/114 83/143 26/46
    minio cli 58 54/233 15/47 37/106 30/67
    seed 502 busy=36% withheld=0.6%
    bucket scatter.x1 6 4857/8306 305/737 1554/4623 263/326
    mayfly scatter.x1 6 2269/6974 105/362 190/748 457/630
    bucket scatter.x10 8 1575/3564 108/158 217/574 271/322
    mayfly scatter.x10 8 1993/3977 75/537 154/701 403/493
    bucket shared.x1 10 657/6570 365/717 5503/5547 264/299
    mayfly shared.x1 10 420/1544 73/189 413/438 331/481
    bucket shared.x10 11 437/2015 117/163 249/361 266/317
    mayfly shared.x10 11 506/2249 93/167 253/494 337/421
    bucket cli 58 511/2003 216/249 488/978 270/328
    mayfly cli 58 449/1911 50/185 211/519 359/600
    seaweedfs scatter.x1 6 1107/3140 55/281 202/744 187/460
    seaweedfs scatter.x10 8 977/1672 47/170 87/430 193/454
    seaweedfs shared.x1 10 256/1343 128/217 741/804 93/144
    seaweedfs shared.x10 11 314/1013 132/193 272/312 88/149
    seaweedfs cli 58 155/1023 20/195 55/176 108/417
    seed 502 busy=29% withheld=1.7%
    45033b0 scatter.x1 7 3062/8991 77/139 148/258 582/790
    45033b0 scatter.x10 6 3320/7928 129/380 139/418 643/863
    45033b0 shared.x1 14 592/1523 67/155 171/310 525/995
    45033b0 shared.x10 14 701/2506 94/211 99/249 566/715
    45033b0 cli 49 632/2178 44/106 111/439 545/802
    7e1254d scatter.x1 7 2895/8675 133/578 380/818 428/707
    7e1254d scatter.x10 6 4141/9678 417/1472 424/1718 584/1324
    7e1254d shared.x1 14 641/2063 138/453 527/702 409/651
    7e1254d shared.x10 14 817/3024 150/417 247/858 536/647
    7e1254d cli 49 590/2531 68/346 241/985 417/863
    minio scatter.x1 7 531/876 31/75 150/374 32/104
    minio scatter.x10 6 460/706 50/189 69/270 60/115
    minio shared.x1 14 121/1126 49/160 237/403 34/90
    minio shared.x10 14 105/340 54/127 77/112 32/41
    minio cli 49 59/293 16/61 39/112 33/74
    seed 503 busy=36% withheld=0.6%
    bucket scatter.x1 7 4435/7966 264/664 1650/3863 266/318
    mayfly scatter.x1 7 1647/4957 44/96 101/315 339/465
    bucket scatter.x10 6 1788/4480 107/175 239/522 272/326
    mayfly scatter.x10 6 2029/4987 115/405 134/409 370/455
    bucket shared.x1 14 698/8232 333/672 2535/4127 262/314
    mayfly shared.x1 14 395/1017 46/109 205/296 329/342
    bucket shared.x10 14 483/1572 110/178 210/372 278/303
    mayfly shared.x10 14 429/1356 61/95 119/174 309/356
    bucket cli 49 517/2106 221/253 396/1019 280/327
    mayfly cli 49 404/1756 47/115 133/357 328/445
    seaweedfs scatter.x1 7 1074/2418 50/507 220/885 119/589
    seaweedfs scatter.x10 6 1463/2388 73/195 159/664 331/864
    seaweedfs shared.x1 14 283/2010 69/203 323/597 147/356
    seaweedfs shared.x10 14 345/859 90/248 160/188 107/214
    seaweedfs cli 49 159/1114 21/109 70/321 106/340
    seed 503 busy=26% withheld=0.5%
