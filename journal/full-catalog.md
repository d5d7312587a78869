Replaced by [catalog-on-pebble](catalog-on-pebble.md)

# Ten million objects in etcd

## The problem

Ten million objects must fit in 4 GB a member, and be looked up, committed and listed about as fast
as a few. That is 400 bytes an object, of which etcd and its page layout take about 100.

    bin/mayfly-lab full-catalog

starts two clusters, gives one 2,000 objects and the other ten million through a generated checkpoint,
and loads them in turns. Each object is 200 MB in 24 parts, as the AWS CLI writes it, under a key of
58 bytes.

## Records

- No checksums of chunks and no placement: the first are in the segments, the second in memory.
- Hex and base64 are stored as bytes, and common header names as one byte.
- A part costs 5 bytes. Its attempt id is its number and 40 random bits, since it need only differ from
  other attempts at the same part; sizes and shapes are stored as runs.
- No record for each content. A count exists only while copies share it. The price is that the
  collector cannot ask whether a blob is live, and must scan.

| record | a member's database |
| --- | --- |
| parts' numbers and sizes stored beside the blobs' (63adc06; measured after 33,000 commits more) | 4.14 GB |
| one mark for "the same as the blobs" | **3.76 GB** |

Ten bytes made that difference: by arithmetic, an eleventh record now fits in each page. So the margin is
thin: longer keys, user metadata, or a CRC32 for each part (120 bytes more) pass 4 GB. The default
quota is 8 GiB. At 1,000 commits a second, history brings it to 3.97 to 3.99 GB. A member's heap
is 2.5 GB live, and reaches 7 GB in a rebuild.

## Listing

etcd answers a range with a limit by counting every key beyond the limit too, which for a page near
the start of a bucket is ten million. (Seen in its source, not timed.) The streaming call of etcd 3.7
does the same if given a limit, so a page asks for no limit and hangs up when it has enough. On an
older etcd it falls back to the plain call, and pays for the count.

## Lookups

A lookup is one transaction: key, bucket and head. When two are in flight, later ones share the next
transaction, where the bucket and the head are read once for all. They never join one that has left.
The gain was not measured by itself.

## Under load

On one machine the runs disagreed, with ratios from 0.2 to 9.8: they timed its hiccups. So two sets of nine virtual
machines ran side by side, one full and one empty, and swapped for each pair. A set had three members of 4 cores, four
gateways of 3, an object server and a client. A run is ten minutes of 5,000 HEADs, 1,000 tiny PUTs and 10 LIST pages a
second. It takes in compactions and a sweep for orphans, which in a real day is far rarer.

    mayfly-lab full-catalog --cluster DIR --segments 1000000 --rounds 40 --duration 14s

| p99 in ms, full / empty | HEAD | commit | LIST of 1,000 | ratios |
| --- | --- | --- | --- | --- |
| before (`cf03cd2`) | 35.7 / 16.6 | 245 / 133 | 110 / 59 | **2.15**, 1.85, 1.87 |
| scans go to another member | 27.0 / 19.0 | 239 / 146 | 77 / 69 | 1.42, 1.64, 1.12 |
| and a sweep lists 4 ranges at once | 24.6 / 16.8 | 191 / 134 | 78 / 53 | 1.46, 1.42, 1.46 |
| and gateways watch for new versions (`ff2f51c`) | 30.1 / 18.5 | 202 / 166 | 112 / 67 | 1.63, 1.22, 1.66 |
| and a cheaper scan (`9c85755`); a checkpoint fell in this run | 31.7 / 22.5 | 227 / 176 | 100 / 68 | 1.41, 1.29, 1.47 |

None of 34 million requests failed. Against the empty runs just before and after it on the same machines, a changed
run's worst ratio is 2.1, for LIST in the fourth row.

The guess was the members' collector, which marks for about a second in every 20. It is not that: between sweeps HEAD's
p99 is 15 to 25 ms, against 16. **It was the sweep**, which held it at 40 to 90 ms for nearly three minutes.

- All gateways tend to use one member, and the scan ran there too, in replies of 5 to 20 MB on the lookups' own
  connection. Bulk scans now go to another member (`etcdclient.Aside`), in replies of about 2 MB. The first version sent
  ListBuckets that way too, where a paused member would have held it for 3 s.
- Sixteen listings of the bucket at once made the worst 14 s, presumably by taking the appender's three cores. Now
  there are four.
- Each of 240 million blobs missed the processor's cache in the Bloom filter. An object's parts now share a few cache
  lines, and the scan skips what it does not need of a record. That matters because it must end within five minutes.

What is left: every full run has two to four spells of 14 s with a HEAD p99 over 50 ms, up to 900 in one that had an
election. The empty ones have one at most. Some fall where a compaction starts, and the rest were not traced.

## A garbage pass

| under that load | before | now |
| --- | --- | --- |
| scan of ten million objects | 158 s | 79 s |
| listing a million real segments | 5.8 s | 17 to 19 s |

The objects would have 480 million segments, so the listing would take 2.4 hours (**extrapolated**), and since a sweep
rests twenty times as long as it ran, an orphan could stay for two days. Overwrites and deletes do not wait for that.

## Nearly full

At its quota etcd refuses every write, and a delete is a write. So gateways stop sooner. At 80 % of
the quota, measured once a second, whatever would add a record is refused with a message that says
so. Reads, deletes, aborts and the completion of uploads go on. The refusal is not in the log, since
it depends on one etcd's pages and a replay must not. Space comes back when the deletes are compacted, five
to ten minutes later. `TestANearlyFullEtcdRefusesWritesUntilDeletesMakeRoom` shows this on three real members with a quota
of 16 MiB. It orders the compaction itself; run once without that, it passed in 610 s.
