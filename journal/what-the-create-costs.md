Stands

# Can an upload win back the trip of its Create?

**No. With the Create's trip, an upload of 32 MB cannot take less than 259 ms in this design. It takes 296, and took 227 without that trip.**
What lies between the first two is about twenty steps of 1 or 2 ms. Those that can be removed at no cost in fees give 1 to 2 %. One change was kept, which takes about 2 ms off a PUT of over 10 MiB, and nothing off that upload.

## The problem

[A Create waits for its entry again](create-without-a-trip.md#why-it-was-taken-back), which [cost an upload 78 ms](runs/cost-of-the-fixes.md). A part also takes 130 ms, where one request to the bucket takes 55 to 88.
The task was to win that back with every answer still durable, with the same stored format, and with no more fees.

## The limit

The lab's bucket takes a body at 90 MB/s, and then waits for 30 to 80 ms, evenly drawn. The slowest of n such waits has a mean of 30 + 50 n / (n + 1).
So the comparison with 55 ms misleads: no step of an upload waits for only one request.

| 32 MB by the CLI | what it must wait for | the limit, ms | measured |
| --- | --- | --- | --- |
| the Create | the slower of its entry's two copies | 63 | 79 |
| the slowest part | 47 ms for a segment of 4 MiB, and the slowest of six such segments | 120 | 132, by subtraction |
| the Complete | the slowest of eight HEADs and two copies | 76 | 86 |
| the upload | | **259** | **296** |
| the bare bucket | | | 282 |

The limits are arithmetic, and leave out all software. Only less protection, another format or more PUTs would lower them.

## The steps

[A patch](trials/what-an-upload-waits-for.patch) for 5f9b1a43 notes when each step ends, under `$XT`, and has a switch for each trial below, in `$TRIAL`. It adds the rows `big.put` (single PUTs of 16 to 64 MB) and `crt` (40 to 200 MB by the Common Runtime).

    mayfly bench writes --scratch /dev/shm --ways agents --rows put.1MB,put.10MB,cli.32MB,htslib --duration 4s

These are means in ms since the request reached its gateway, in real time, on 20 threads of an AMD EPYC with 0.4 to 0.9 % withheld. Other work ran on the machine's other threads. The agent adds 0.7 ms to each request, and 1.8 in a burst.

| | a Create | a Complete | a PUT of 1 MB | a part of 5 MiB | of 8 MiB, among four | of 8 MiB, among 5 to 24 | the same, straight to a gateway |
| --- | --- | --- | --- | --- | --- | --- | --- |
| requests | 49 | 49 | 136 | 120 | 73 | 137 | 103 |
| the body is asked for | | | 1.7 | 1.6 | 2.0 | 3.1 | 4.7 |
| its segments' requests open | | | 2.7 | 2.5 | 4.0 | 11.3 | 6.4, if they do so early |
| its last byte has come | | | 2.7 | 7.0 | 13.8 | **37.1** | **47.2** |
| it has its turn at the bucket | | | 2.7 | 7.1 | 13.8 | 38.2 | **73.7** |
| the catalog is read, and the body hashed | 1.8 | 3.4 | 3.5 | 9.8 | 19.0 | 47.7 | 61.5 |
| the client is asked, and the leader has the command | 2.9 | 4.7 | 4.7 | 11.4 | 20.5 | 51.4 | 62.5 |
| its entry leaves | 5.5 | 6.8 | 7.3 | 14.1 | 27.6 | 57.8 | 69.5 |
| both copies are stored, and the guard has looked | 73.7 | 73.1 | 73.1 | 78.4 | 89.4 | 126.0 | 134.4 |
| the gateway hears that it is published | 77.0 | 77.6 | 77.4 | 83.2 | 94.1 | 129.8 | 138.9 |
| the segments are stored, or found | | 79.7 | 72.4 | 97.6 | 117.1 | 131.0 | 170.0 |
| the answer | 77.9 | 84.9 | 85.2 | 100.6 | 119.8 | 139.7 | 176.4 |

- **A lone part is within 10 ms of its limit**, which is 92 ms for 5 MiB and 110 for 8. Nothing waits to be received whole, hashed or sealed: the PUTs open 1 or 2 ms after the body is asked for, and the entry is done long before them.
- **A burst waits for the cores.** The lab's client, agent, gateways and bucket share them. While parts arrived, a profile had only 1 to 9 of the 20 threads idle. The gateway's receiver took 1.2 core-seconds a GB, and the agent's sender 1.1 to 1.3.
  No function had over a fifth of either. The largest were the cells' tags, the first touch of new memory, and the copy for the hashes.
- **Over 96 MiB for one gateway waits a round** for [the window](admission-control.md). That is 26 ms of the mean part straight to a gateway, and 1 to 8 through agents. A wider window would undo [a fix](bugs/slow-bucket-acknowledges-nothing.md).

## What was kept

Only a body's last stripe used to [leave early](segments-of-a-part.md). But a fast sender's stripes arrive 12 ms apart, and the last is often short, so one of those before it is often stored last. Now the last three may leave early.

| means of 70 PUTs of 16 to 64 MB, on ten threads, 1.8 % withheld | through an agent | straight to a gateway |
| --- | --- | --- |
| from the last byte until the segments are stored, before | 101.4 | 102.7 |
| after | 96.2 | 97.8 |
| the whole PUT, before | 160.9 | 156.2 |
| after | 158.6 | 152.0 |

No order of a commit changes. An early request still lacks its segment's last byte, which only the ordinary `Put` sends, once the stripe has its turn. So nothing can be stored any sooner than its turn, and nothing is answered before it is stored.
It costs no request, unless a sender that began fast stalls in one of those stripes. That wastes the open requests of one stripe, as it did before in the last.

**The first version, which that table timed, failed a fault test.** With `TestABucketThatSlowsDownSuddenlyIsNotTakenForDead`, 0.69 and 0.65 of a slow bucket's bandwidth became objects, where 0.70 are promised.
Forty new writes all sent the start of their first stripes, and most were then refused. Now the first of several stripes leaves early only while the gateway holds three stripes at most.
The unchanged test then gave 0.84 to 0.86 in four runs, beside 0.83 to 0.86 for 5f9b1a43.

**The final version gains about 2 ms, or 1 to 2 %, which is less than runs differ by.** These are means in ms of 5f9b1a43 without it and with it, on three fresh seeds, with `big.put` widened to 11 to 64 MB.
They ran in turn on 32 threads that did nothing else, with under 0.1 % withheld, and two clusters at a time but for the pipelines. No operation failed, and PUTs changed by under 3 %, either way.

| | operations in a run | without | with |
| --- | --- | --- | --- |
| a large PUT through an agent | 120 | 177.0, 149.4, 153.5 | 151.9, 150.0, 147.5 |
| straight to a gateway | 120 | 166.8, 147.1, 148.6 | 147.9, 146.7, 146.6 |
| *one stripe, so unchanged:* a PUT of 10 MB | 60 | 117, 118, 119 | 120, 120, 118 |
| 32 MB by the CLI | 36 | 301, 301, 299 | 295, 300, 299 |
| htslib | 36 | 779, 797, 797 | 783, 796, 790 |
| *no clear change:* pipelines by s5cmd | 12 | 859, 828, 865 | 831, 867, 816 |

The very first run was disturbed by something, so its difference is not the change's. Six more pairs of large PUTs ran side by side on a busy machine, and gained 0.7, 0.8, 1.4, 3.0, 3.1 and, in a disturbed one, 35 ms.
So the change was quicker in eleven of twelve pairs. The 2 ms are the mean of the nine that differed by under 10.

## What lost

For an upload of 32 MB, each figure is the mean of 72 uploads through agents. Two clusters ran side by side on ten threads each, with 0.9 % withheld. A mean is uncertain by about 3 ms.

| switches | ms | PUTs | GETs and HEADs | verdict |
| --- | --- | --- | --- | --- |
| none, in two runs | 314.5, 314.5 | 18.0 | 35.7 | |
| `gap`: an urgent entry does not wait for the one before while the budget is half unspent | 306.4 | 18.4 | 36.7 | More PUTs. The trace gives it only 1 to 2 ms a commit, since an entry that leaves sooner waits longer for the one before. That run's parts also arrived 3 ms sooner, by chance |
| `gap`, and `gather`: parts' intents wait 8 ms for each other | 309.9 | 17.6 | 34.7 | `gather` pays for `gap`. But a real client's part arrives slowly, and [its entry is then as late as its segments](real-uploads.md) |
| `heads`: a Complete sends each HEAD twice | 309.4 | 17.7 | 43.4 | The HEADs end 9 ms sooner, and the Complete 3, since its entry is then last. The upload's fees rise by 3 % |
| `looks`: three looks of the guard, and the gateway reads both copies. `cached`: a Complete uses the cached bucket. `spin`: the first looks at the client's socket do not sleep | 311.1 | 17.9 | 42.9 | `looks` gains about 2 ms a commit for 3 % of the fees. `cached` gains 1.7 ms, but the answer's expiry would come from old rules. `spin` gains under 1 ms, and costs processor time |
| all but `heads` | 308.2 | 17.8 | 42.0 | |
| **all** | **298.7** | 17.5 | 49.4 | 5 % of the time for 3 % of the fees, and five more mechanisms. The bill may not rise |

For large bodies, single PUTs of 16 to 64 MB took these means in ms. The first two columns are of 25 PUTs on 20 threads, and the last two of 70 on ten. Those two also have the change that was kept, which is the switch `early`.

| switches | an agent | a gateway | an agent | a gateway |
| --- | --- | --- | --- | --- |
| none | 145 | 149 | 159 | 152 |
| `deep`: a body may be 32 MiB ahead of its MD5, and not 8. In the first two columns also `long`: its MD5 has a core of its own | 149 | 145 | 159 | 151 |
| and `split`: another goroutine deals the cells | 145 | 138 | 159 | 150 |
| and `agent`: the agent reads and writes on two goroutines | 145 | | | |

`split` nearly halves a body's arrival at a gateway, but its MD5 then ends no sooner, at 770 MB/s, and the entry needs that. It gains only where cores are idle and one flow carries more than EC2's 5 Gbit/s.
Whole pipelines by s5cmd took 765 and 767 ms with no switch, and 773 to 874 in seven runs with `deep`, `long` or both. A window four times as wide (`wide`) gave 791, and 1,037 against 1,011 for the Common Runtime. Those are means of 9 to 12 pipelines.

## Not built

| | why not |
| --- | --- |
| A Complete skips the HEADs of parts that are under 200 ms old | It would gain 7 ms and lower the fees, but [a Complete could again be acknowledged without its bytes](bugs/restore-under-running-members.md) |
| An upload's segments share a folder, so that one listing replaces the HEADs | 4 to 6 ms by arithmetic, and only if S3 lists as quickly as it answers a HEAD. A hot object would then have one prefix's rate limit |
| Three segments for a part | 14 ms by arithmetic, for half as many PUTs again, and a change of format |
| Four or six columns for an upload's later parts, so that their two segments are equal | Up to 9 ms a round by arithmetic. Four make reads slower, and six wake more instances |
| Sending each entry twice | [It rests on a detail of the stand-in](what-a-write-waits-for.md#what-was-rejected), and doubles the log's PUTs |

## Wrong guesses

- I took the slow arrival of a part of 50 MiB, 90 to 135 ms, for its MD5 in lanes, which move at 370 MB/s on this processor. Then I blamed the window. Neither switch moved it, and the profile of a burst points to the cores.
- I expected a serial step of 10 ms or more, as in [an earlier search](the-goals-for-writes.md#what-was-tried). There is still none.
