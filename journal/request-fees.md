Stands

# The bucket's requests at the peak

## The problem

The peak's report said $47 an hour, against a goal of 32. It multiplied every request by the share, although there is only one log at any share, and that was already near its cap of 100 entries a second.

## By kind

The object server now counts the log's requests and HEADs apart, and the report has a line for them. These are dollars an hour at 6 GB/s of uploads in parts of 8 MiB.

| | before | now | how it is known |
| --- | --- | --- | --- |
| two segments for each part | 25.8 | 25.8 | arithmetic; short last parts and hedges add a little |
| a HEAD of each segment, by its Complete | 2.1 | 2.1 | arithmetic |
| the log's PUTs: entries, copies, hedges, marks | 3.9 | 2.0 | measured: 111 a second, at 1,200 commands a second |
| the log's GETs: the search for gaps, the guard's looks | 0.7 | 0.4 | measured: 240 a second. The figures before are arithmetic |
| listings, mostly each node's of `epochs/` every 2 s | 0.65 | 0.65 | a fifth of the peak, scaled |
| together, without reads of old or lost data | 33.2 | 30.9 | |

So $14 of the 47 were the report's error, and the budget below saves $2.20. The log was measured by `mayfly bench writes --rows task --duration 20s`, whose rate of commands is above the whole peak's 860.
The report scales the log's requests up to 115 PUTs a second, never down, and also prints what plain scaling would give. That leaves out about $0.05, for the looks of more gateways.
**Recovery and hedged reads come on top, so the goal has no margin to speak of.** I have not run a fifth of the peak with this.

## The log's budget

A commit's median wait in ms and the entries a second, **modelled**: arrivals are random, each request takes 30 to 80 ms, and entries are applied in order. *Patient* commands are the intents of 8 MiB parts, whose segments take 40 ms longer anyway.

| | 34 commands a second | a fifth of the peak: urgent, patient | the whole peak |
| --- | --- | --- | --- |
| a gap of 10 ms, as before | 69.8; 32 | 73.2, 72.7; 91 | 73.5; 100 |
| a gap of 20 ms | 73.0; 28 | 77.6, 76.8; 50 | 77.1; 50 |
| a budget of 50 a second | 69.9; 32 | 77.4, 76.6; 50 | 77.0; 50 |
| **the same, and patient commands wait 25 ms** | 69.5; 33 | 71.9, 77.7; 50 | 76.9; 50 |
| a budget of 40 | 69.7; 32 | 78.8, 78.8; 40 | 79.5; 40 |

The last two rows were modelled with a least gap of 5 ms, which gains 0.4 ms at most. It stays at 10, so that receipts last as long as before.
So at the whole peak a commit takes 3.5 ms longer, and an upload in parts 7. A task makes twelve commits, and its median went from 1,127 to 1,229 ms, in separate runs. The first had a shortcut worth 36 ms that has been taken back, and in the second the hypervisor withheld 5 %.
An entry that is full does not wait, so the budget caps no throughput. [Nor does one that a crowd waits for](small-requests.md#what-was-changed).

## Not done

| | saves | costs |
| --- | --- | --- |
| one segment for each part | $13.90 | 37 ms a part, or a quarter of a large upload's speed |
| the same from an upload's 65th part on | about $2 | uploads over 512 MB would fall behind the bucket, and a blob would have to record its segments |
| a HEAD of only one segment of each part | $1 | a Complete could be acknowledged with a segment lost |
| one look of the guard for an entry, not two | $0.07 | 2 ms a commit |
| no hedges of entries | $0.09 | [170 ms at p99](log-hedge.md) when one request in a hundred is slow |

These are arithmetic. Any real further saving is in the segments, and comes straight out of the uploads, which have nothing to spare.

## Why $29 and $15 are out of reach

One upload of 715 MB in 86 parts made 263 PUTs, of which 90 were the log's, and 426 GETs and HEADs. So its segments took 173 PUTs where they need 172: nothing is sent twice, and hedges cost under 1 %.

| goal | what must go | what that costs, by arithmetic |
| --- | --- | --- |
| $29 | $3 of the 25.8 for segments, so every fourth part has one segment | 9 ms on a part's mean of 125, which takes large uploads from about 0.88 to 0.94 (goal 0.9). Any upload with such a part in its last round waits 37 ms longer |
| | or all the Complete's HEADs, and a third of the log | a Complete could be acknowledged with a segment lost |
| $15, with early parts | one segment for every part gives $17.6, so parts would have to share segments | [the goal for their time](early-parts.md#which-parts-get-one-large-segment) |

The fee and the time are one dial, and both goals cannot be met with columns that lie end to end. A segment that is dealt by rows could leave while it arrives, but that gains only for [senders that take over 50 ms](real-uploads.md) for a part.
