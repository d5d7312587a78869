Stands

# Upkeep runs fast until the bucket objects

## The problem

A review of b4d63ebe found that upkeep could not reach the target's size. A backup copied about 1,200 objects a second, so 300 million took three days, in which no garbage is freed.
A repeat read every byte again, and took as long. The collector freed 1,500 segments a second, where four times the peak leaves 6,000.
Both had fixed limits, chosen to fit beside the clients in a new bucket's rate limit, which an old bucket exceeds many times over.

The figures are from the lab's bucket, with objects of 5 kB, on a machine with a load of 30 to 60, of whose cores 0 to 3 % were withheld. Each is one run.

## One pace for both

| option | verdict |
| --- | --- |
| A higher fixed limit | Rejected. On a new bucket the collector would take all 3,500 writes a second. |
| No limit but the gateway's window of PUTs | Rejected. That settles where one request in five is refused, the clients' included. |
| Fall to the old limit at the first refusal | Built first. A copy's refusal may be the target's, and a new target would then have held a backup at 1,300 a second, where it can take 3,500. |
| **Lose a fifth for each quarter of a second with refusals, down to the old limit, and return after five minutes** | Chosen: `backing.Pace`. It was tested on a fake clock, and not timed against a throttling bucket. |

## The backup

| objects | build | first run | repeat | repeat with `--trust-target` |
| --- | --- | --- | --- | --- |
| 15,000 | before | 12.7 s | 12.9 s | 6.0 s |
| 30,000 | 512 copies at once, and turns | 12.8 s | 8.0 s | 7.1 s |
| 200,000 | the same | 54.8 s | 21.9 s | 17.7 s |

The first run of 200,000 is 3,650 objects a second, or 300 million in 23 hours. The copies alone ran at 4,250 a second in the run of 30,000.
About 6 s of every run are some 120 requests in a row, by which it makes sure of its store and its target. They do not grow with the store, and were left alone.
The run of 200,000 also replayed about 7,000 entries of a log that had just been filled.

**A repeat reads a 32nd of the older segments.** It still lists the target and scans the catalog, at a thousand segments a request, so it is not free of the store's size.

| whose turn it is | verdict |
| --- | --- |
| A random share | Some segments would wait for a hundred runs. |
| A counter of finished runs, in the run's record | Exact, but a run would have to tell whether the last one finished, and it keeps no state. |
| **The run's number, and a hash of the key** | Chosen. A killed run costs its share a round. |

A share alone would let a backup finish with most of its segments under a KMS key that has just been disabled. So any damage that a run finds makes it read everything.

### What a repeat costs

A repeat of 100,000 objects took 14.5 s, where the first run took 31.3 and a backup of an empty store 4.9. These are its steps for 40,000 objects, in seconds on three cores:

| step | | it grows with |
| --- | --- | --- |
| making sure of the store and the target, and publishing | 4.1 | nothing |
| replaying the log since its checkpoint | 1.7 | recent changes |
| scanning the new catalog, and the last one | 1.5 | the store, **times its pieces** |
| listing the target | 1.1 | the store, by a thousandth of a request each |
| reading this run's share | 0.6 | the store, by a 32nd |
| listing the target again | 1.2 | the store |

At this size the fixed steps are most of it. The third row would have been most of it at 300 million objects, which are 75 pieces. For 1.5 million records in 76 pieces, in a bucket in memory, a scan for each piece took 80 s.
By proportion that is 4.5 hours for each of the two catalogs. So [one scan now sorts the blobs into temporary files](../internal/backup/shelves.go), which took 9.7 s and 35 bytes for each, or half an hour by proportion.

The second listing shows that the copies have arrived. It now covers only the minutes in which something was copied, and a run that copies nothing has none.
With that the repeat of 100,000 took 12.3 s, and 13.4 with 1,000 new objects, in one run each. That is still 39 % of the first run. No backup of several real pieces has been timed.

| not built | why |
| --- | --- |
| comparing only the tables that differ between the two checkpoints | It would cost only the changes. But a record in a shared table can be hidden in one catalog and not in the other, and a slip would leave bytes out |
| listing only this run's share of the target | A segment that has been deleted there would stay lost for up to 32 runs, to save a 30th of the share's requests |

## The collector

| change | segments a second |
| --- | --- |
| before | 1,500 |
| a pace of 10,000, and ten batches at once | 2,160 and 2,520 |
| also 100,000 releases for each census, rounds of 20,000, and twenty batches | 4,260 |

**I guessed that the fixed limit was the whole cause.** A trace of a page of 10,000 showed 1.1 s for the census of readers, 2.2 s for the deletes, and 0.3 s for the rest.
The deletes ran at 4,500 a second with ten batches or twenty, so that is probably the limit of the lab's bucket here, whose index has one writer.
The page was then cut to 40,000, since a release may name thousands of blobs. With deletes at the pace of 15,000, arithmetic gives 8,700 a second.
One census for any number of pages would be safe too, but would have changed the order of steps on which the collector's safety rests, for no more than a third.

**In turn with b4d63ebe**, on a quiet machine with up to 3 % withheld, 80,000 deleted objects were freed at 3,450, 3,780 and 3,790 a second, against 1,580, 1,560 and 1,520. That includes a pause of 5 s between passes.
Once under way the rate was about 4,000, so the goal of 6,000 was missed, and the arithmetic above was too hopeful.

**The lab's bucket was that limit.** Its one writer decoded each small body that it deleted, and so deleted 5,800 keys a second with no store in front of it, on three cores. Without that it deletes 11,900 on 32. That is no gain of the product, whose collector is unchanged.
A page of 40,000 spends 1.1 s on its census and 0.8 s on the catalog and the log, beside its deletes. A run that began while clients were still deleting, and so paused between passes, freed 5,160 a second.
With 100,000 waiting it freed 5,910, in one run in which the bucket by itself deleted 14,800. **So the goal is still missed, by 1.5 %, and no longer because of the bucket alone.**
A page's census and commits still take turns with its deletes. Preparing the next page during those would hide up to a third of the time, and is the next step.

## A later look

These are from one run of `journal/trials/upkeep.sh 100` with throwaway timers, on 32 quiet cores of which 0.3 % were withheld. The earlier figures are of another machine, whose bucket deleted 14,800 keys a second, where this one deleted 11,800.

**The collector now frees 7,890 segments a second, for 5,910.** Up to three rounds delete while the next page has its census, and each round is still recorded after its own deletes. A released blob that nobody reads can never be read again, so a census does not grow stale.

The backup ran with 1,024 copies at once, with its two catalogs scanned side by side, and **at a pace of 10,000, which was not kept**.

| step, in seconds | the first run | a repeat | with 1,000 new objects | it grows with |
| --- | --- | --- | --- | --- |
| making sure of the store and the target, and publishing | 3.2 | 4.8 | 4.5 | nothing |
| replaying the log | 1.3 | 4.2 | 3.0 | recent changes. Why the same log took so different times was not traced |
| copying the catalog's tables, or reading them | 1.9 | 0.9 | 0.9 | the store |
| scanning the catalogs | 0.9 | 0.9 | 1.0 | the store |
| listing the target, once or twice | 1.2 | 1.0 | 1.4 | the store |
| copying, and reading the share | 11.7 | 0.6 | 0.9 | the changes, and a 32nd of the store |
| in all | 20.4 | 12.6 | 11.9 | |

The copies ran at 8,540 a second, so each takes 120 ms. That is why 512 at once had made only 4,250, which was below the old pace. Scanning side by side saved one scan, or 0.9 s here, and [was taken out again](bugs/second-backup-lists-every-blob.md).

**The pace stays at 5,000.** A new bucket allows 5,500 reads, so a higher pace could make the store's own reads wait until the backup has slowed down. [A trial](trials/reads-beside-a-backup.py) was to show by how much.
With 60,000 objects it was stopped at its limit of 150 s, during its first backup, which had the pace of 5,000 and passed its bytes through the client. Filling the store took an unknown part of that time. So it shows nothing, and the higher pace was taken back. On three cores, with 20,000 objects and 20 reads a second, the setup took over a minute. The backup then took 16.3 s, and 16.4 with the earlier 512 copies at once. No read failed, and their p99s were 175 and 123 ms, for 78 with no backup.
By arithmetic, the first run then takes 28.7 s, of which 24 grow with the store. That is 3,500 objects a second here, and 4,100 in a large store.
