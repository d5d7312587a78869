Stands

# In a lasting overload, large files give way

## The problem

[At four times each gateway's load](runs/the-limits-on-separate-machines.md#more-load), two fifths of a full link copied new stripes into instances, most of which were never read from there.
Large reads stood in line for seconds, although they could have spilled. Small reads and writes stood in the same lines, and 2 to 6 % of the spilled blocks took over 225 ms.

A gateway there is offered 1.0 GB/s of writes and 4.2 of reads, of which agents relay about half. Its link carries 3.0. The writes alone want 1.0 for the bucket, 1.4 for instances, and up to 1.0 for the stripes' homes.
So something must give way. A block of a large download takes 110 ms from the bucket, which its read-ahead hides. It took 130 to 230 at the median from the full gateway.

## The design

[`overload.Strain`](../internal/datapath/overload/strain.go) follows each user's longest wait for the cores or the link. Once waits of over 20 ms have lasted for 0.6 s:

- **A share of large downloads' blocks spills.** It grows to all of them in 0.4 s of further waits, and shrinks four times as slowly while there are none.
- **Stripes beyond an object's first 64 MB are neither handed to their home nor placed.** Recovery loads them once the gateway has been calm for 2 s, unless they have been deleted by then.
- **Small files' stripes give way too while that user's writes are behind**, since all of that user's reads spill then.
- **A small read spills** if the small reads under way need over 80 ms, where the usual limit is 200.

Waits count only while that user's agents offer to spill. A flood of uploads alone therefore still reaches instances, and so do the files of clients without agents.

An agent takes a spilled block's turn at its own link **before it asks the bucket**, and bounds each of those connections' windows at 128 kB.

## Figures

    mayfly-lab peak --gateways 2 --share 0.333 --warmup 2s --duration 6s --old 0 --reads 0 --no-bucket --slowest 12 --seed N

The programs are slowed 8 times. Two builds ran side by side, on 16 cores each of a machine that did nothing else, and changed sides between seeds. No operation failed. Waits are p99s in ms, for one stream, ten ranges and the CLI.
A cell rests on about 140 small reads, 30 medium ones, and up to 4 large ones. The two seconds in which the overload begins are mostly counted.

| seed | build | withheld, % | small | medium | slowest large | small uploads, p50 and p99 | GB/s read, written | $ an hour |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 951 | 5f9b1a43 | 3.0 | 254, 233, 253 | 1,358, 1,199, 1,124 | 1,856 | 758, 1,142 | 6.2, 1.73 | 92 |
| | 484adbbe | 4.0 | 146, 137, 143 | 705, 619, 632 | 1,279 | 499, 693 | 7.2, 1.95 | 74 |
| 952 | 5f9b1a43 | 4.8 | 151, 148, 148 | 1,009, 738, 488 | 2,497 | 673, 1,146 | 5.3, 1.69 | 90 |
| | 484adbbe | 5.1 | **197, 168, 196** | 602, 593, 512 | 1,172 | 507, 870 | 6.1, 1.99 | 75 |
| 953 | 5f9b1a43 | 0.1 | 287, 197, 279 | 1,213, 957, 851 | 3,828 | 687, 1,130 | 6.7, 1.64 | 89 |
| | 484adbbe | 0.1 | 146, 112, 142 | 761, 555, 555 | 1,071 | 415, 846 | 7.9, 1.78 | 72 |
| the goal | | | 200, 147, 200 | | | | | |

Small reads' medians fell from 91 to 128 ms to 65 to 85. **On seed 952 their p99s rose, and ten ranges miss the goal.**

On separate machines, with three gateways and seed 8221, one run each of 5f9b1a43 and e6179d92 gave 192, 326 and 373 against **135, 96 and 134**. Medium reads fell from 1,571, 1,205 and 1,079 to 530, 489 and 611, and the bill from $90 to 67.

**The plain peak does not change.** With `--gateways 5 --share 0.2083 --duration 8s`, no block spilled, and recovery was left 1 and 5 stripes, against 3 and 3.

| seed | build | small | medium | $ an hour |
| --- | --- | --- | --- | --- |
| 954 | 5f9b1a43 | 69, 63, 98 | 365, 256, 255 | 77 |
| | 484adbbe | 85, 70, 85 | 389, 264, 221 | 77 |
| 955 | 5f9b1a43 | 60, 48, 58 | 236, 171, 174 | 79 |
| | 484adbbe | 54, 40, 56 | 226, 185, 181 | 79 |

### Each change by itself

These have seed 911, and none has the rule of 80 ms. Each row is one run.

| build | withheld, % | small | medium | slowest large | packets dropped at agents | spilled blocks over 225 ms, % |
| --- | --- | --- | --- | --- | --- | --- |
| 5f9b1a43 | 14 | 224, 160, 212 | 1,455, 813, 905 | 1,976 | 1,324 | 1.1 |
| turns before asking, and a kind of turn at the cores for small reads | 0 | 153, 192, 242 | 1,300, 1,315, 1,061 | 2,722 | 17 | 0.0 |
| the strain, and that kind of turn | 0 | 222, 215, 220 | 576, 550, 591 | 1,012 | 1,310 | 0.4 |
| the strain, and turns before asking | 9 | 140, 141, 143 | 486, 614, 559 | 1,217 | 138 | 0.2 |
| all three | 15 | 178, 244, 207 | 745, 547, 921 | 998 | 104 | 0.1 |
| all three, and the window | 10 | 152, 163, 148 | 596, 492, 474 | 838 | 0 | 0.0 |

**The rule of 80 ms** was tried on seed 901, on 20 cores of a shared machine with 1 to 2 % withheld. Small reads had 188, 157 and 190 without it, and 139, 129 and 141 with it. Their medians rose from 51 to 66 ms to 70 to 82, since 18 % of their blocks spilled, and not 3 %.
Without it, the slowest reads came in crowds of 40 blocks or more, which shared what the writes left of one gateway.

### Only small files, in real time

One gateway has one core and is held to 1 Gbit/s, which carries 119 MB/s. Objects of 10 MB arrive at random through an agent, four reads to a write, and clients try three times. The builds ran side by side, once, with under 1 % withheld from these steps.
The table has the second 10 s of 64 reads and 16 writes a second. No read failed.

| build | MB/s to the bucket | writes that failed, % | reads' p99 |
| --- | --- | --- | --- |
| 5f9b1a43 | 97 | 43 | 135 |
| only large files give way | 95 | 43 | 157 |
| **small ones too, while writes are behind** | 118 | 6.5 | 168 |

At under half of that load, in another run, the reads' p99 was 185 to 298 ms with 5f9b1a43, and 136 to 151 with the last build.

## Why spilled blocks were slow

**They overflowed the queue in front of the agent's machine.** A large download has 24 blocks on their way, each in three GETs of 90 MB/s, which is twice its link. The agent took its turns while it read, but the bucket had sent the bytes by then, into sockets of unbounded size.
The lost packets were the bucket's, so the agent's short timer could not help, as [an earlier guess](runs/the-limits-on-separate-machines.md#more-load) had found. That the slow blocks are those which lost a packet is inferred: both go away together, and no connection was traced.
On the three seeds above, drops fell from 669, 647 and 796 to 18, 0 and 78, and spilled blocks over 225 ms from 0.7, 0.9 and 0.3 % to 0.0, 0.3 and 0.0. So no second request was built.

The window is not set if the bucket is over 2.5 ms away. Between 1.4 and 2.5 ms it slows a connection, to 52 MB/s at worst, by arithmetic.

## What was not kept

| option | verdict |
| --- | --- |
| [A kind of turn at the cores for small reads](trials/prompt-kind-of-turn.patch) | No gain showed, in the table above. It only adds a place to the rotation, so writes keep half of the turns. |
| Strict precedence for small reads at the link | Not built. Their blocks' wait for it has a p99 of about 22 ms once large files give way. |
| [Leave every stripe to recovery while the link has a backlog](trials/no-placing-on-a-full-link.patch) | It could not tell a burst from an overload. Recovery also sends such a stripe over the same link half a second later, unless it is held. |
| [Waits of 5 ms keep a strain up](trials/strain-held-by-short-waits.patch) | It gave 135, 118 and 146 on seed 952, in one run on another machine with 1 % withheld. What it costs near the peak was not measured. |

## What it costs, and what stands in the way

- **A large file that is written during an overload is read from the bucket**, beyond its first 64 MB, until recovery has loaded it. The instances sent 2.8 to 3.8 GB in the runs above, against 3.5 to 4.8. Recovery costs more than a batch does, and how long it takes after a long overload was not measured.
- **Small reads cannot go below about 135 ms at p99 while they spill**, since a block's segments take 128 ms at p99. Ten ranges are therefore only just within the bucket's 147. The run that missed had gateways with 7.4 of their 8 cores busy, and a twentieth withheld.
- **The few large blocks that a gateway still takes wait for up to 0.8 s**, at p99.
- **Uploads take 1.5 to 1.8 times as long as at the peak.** The first eight parts of a large file are still handed over and placed, because nothing tells them from a small file's.
- In a slow motion of 8 or 16, a gateway takes its best rate for that of one core, and so spills a burst at half the size that a real one would. Both builds had that flaw.
- **Loads between the peak and four times were not compared with 5f9b1a43.** At 2.5 times (`--share 0.208 --duration 8s`, seed 931), one run of the new build had 129, 100 and 132 for small reads, and 705, 556 and 491 for medium ones. Three fifths of the large blocks that no agent relayed were spilled.
