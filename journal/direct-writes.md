Stands

# Ask for a witness only where one is needed

## The problem

A pipeline gained nothing on Mayfly, because its writes were slow. A bucket's address can come to lead to a copy of the bucket, so [no write was acknowledged on one node's word](bugs/gateway-led-to-a-copy.md).
A PUT waited for four trips in a row: its segments, the leader's look at them, its entry, and the gateway's reading of that. An upload in parts took seven, where S3 takes three.

No test showed it. The tests that counted trips, and the whole simulation, left a field nil that switched two of the checks off. Once they ran, the simulation found two more things:

- [A commit could fail just after an election](bugs/commit-behind-an-election-is-not-found.md).
- On a starved cluster, an election stalled commits for over 3 s at one timing in six. A new leader now asks for receipts beside the bucket, and reads the last leader's entries without listing them first.
  The worst of 40 timings went from 3.29 s to 3.06 with the first, and to 2.96 with both. In the direct way one of the 40 still takes 3.08 s.
  My first version of the second change looked for a later epoch beside that read, which breaks the first rule of `takeover.go`. The look now follows the read, and runs beside the mending.

## The two ways

S3's own endpoint under verified TLS, with a bucket's name and its owner, cannot lead to a copy. There the two looks prove nothing, and they go. [`identity/direct.go`](../internal/metadata/identity/direct.go) says who qualifies.

**Both nodes must qualify, and nobody remembers whether the other does.** The gateway still asks the leader about its segments, and a direct leader answers a direct gateway at once. That costs a call, and needs no state that an election could outdate. Each commit's answer says whether the leader vouches for it. If not, the gateway reads it back.

**The leader searches for gaps, not the gateways.** The design had each gateway search beside the entry. But then every gateway reads nearly every entry: about $0.20 an hour each at the peak (arithmetic), and a commit waits for the slowest of up to 32 reads.
The leader reads each entry about twice for all of them. A new leader would have to list the whole log, so gateways pass on how far the last one had come. A gateway's own search of the whole log, every 10 s, stays.

**The witnessed PUT still takes four trips.** The leader's look cannot run beside the entry: a gateway that is led to a copy would get its 503, but its version would be applied without bytes, and the one before it collected. That needs an entry that can be cancelled, which is what staged writes are for.

## Looking for bytes

Three functions asked whether the bucket holds a blob: by HEADs, by listings, and by reading a last byte. Now [`backing.Lacking`](../internal/backing/lacking.go) does. A Complete sent one listing for each stripe, billed as a PUT: $12.90 an hour at 6 GB/s. A HEAD for each segment costs $2.06 at most (both arithmetic).
Listings are left for objects of several gigabytes, and for the look at all recent objects before a repair.

**The look does not run beside the entry.** If it then failed, the key would hold a version without bytes, and the one before would be released. For a key that is absent nothing is released, but readers would find an object that cannot be read, and its client could no longer send the part again.

**A Complete skips the parts of the last half second instead.** It always skipped those whose confirmation was not yet in the log, which was 70 to 170 ms. Now the appender holds a confirmation for 400 ms, or until its Complete comes, so an upload of up to about 200 MB needs no look at all.
A loss in that time is as one just after the answer. Going by the parts' dates would be simpler, but would rest on two gateways' clocks.
The part's answer waits until the leader has queued the confirmation, which ends [the race with the Complete](bugs/complete-overtakes-a-confirmation.md).

## What else a write waits for

The figures of the whole are in [the results](../docs/results.md#direct-and-witnessed-writes). Each change by itself:

| change | gain | how known |
| --- | --- | --- |
| no reading back | a commit's median from 143 to 78 ms at 5 a second, and from 148 to 82 at 1,000 | the simulation |
| no look by the leader | a PUT of 12 kB gains 119 ms over the witnessed way and one of 1 kB 71, so about 50 ms | the results, on a busy host |
| HEADs, and holding confirmations | a small upload by the CLI from 546 to 524 ms, and htslib's fees from $201 to $180 a million | the results' runs, witnessed against 45033b0 |
| hedging reads of entries after the usual time, and not 250 ms | with 1 % of requests slow, a witnessed commit's p99 from 400 to 250 ms | the simulation |
| a new connection to S3 needs no look of its own | a PUT of 1 kB's p99 from 156 to 96 ms | one run each of 340, side by side on four cores, of a draft that never asked for the look |
| *rejected:* no look of the guard beside each entry | 85 to 84 ms, and $0.14 an hour | the same runs |

A new connection waited for the guard's look, which is a trip. Bursts open connections, and so does each hedge, since the loser's is closed. I had suspected the look beside each entry, which was wrong.

A direct commit takes 78 ms where one request takes 55. None of the rest was changed:

| wait | ms at the median | what removing it would cost, an hour at the peak |
| --- | --- | --- |
| the slower of an entry's two copies | 10 (arithmetic) | nothing in fees, but a lost object could lose a write. Three of four copies cost $3.80 more |
| the search for gaps and the guard's look, beside them | 8 (arithmetic) | they cost $0.45, and are what notices a restore |
| the catalog's read and write | 5 (the simulation) | |
| earlier entries, and the 10 ms between two | 4 more at 1,000 commits a second (the simulation) | half the gap costs $3.80 more |
| the largest segment of a part | 56 on its connection (arithmetic) | [a third segment](what-a-write-waits-for.md#how-many-segments) gains 10 to 20 ms for $13 |
| instances, and hashes | both run beside the segments, and [did not show](what-a-write-waits-for.md). They were not traced again | |

## Fees at the peak

This is arithmetic, and was not measured. At 6 GB/s, segments cost $25.70 an hour, and the log $3.80 at its cap of 100 entries a second. Direct writes add about $1.10 for the HEADs of large uploads and $0.45 for the leader's reads, which makes $31.
Witnessed ones add $2 for the leader's HEADs and $3 for 16 gateways' reads, which makes $36. Reads that miss memory come on top. A run at a fifth of the peak that is multiplied by five overstates the log, whose cap is the same at any share.
An announcement could wait 20 ms for company, since its segments take longer anyway. By arithmetic that saves $1 an hour, and it was not built.

## What is left

[Staged writes](staged-writes.md) have since done the first two, and moved a gateway's inquiry into `identity`.

- Staged writes would take the commit off a PUT's path, and a look off a Complete's. Nothing else comes near that.
- `WithWaiting`, `WithOrigin`, `RestingOn` and `RequireEncryption` still travel in contexts.
- Package `identity` decides whose bucket it is, and by which way. The guard's requests are still in `backing`, the reading back in `commitlog`, and the order of a gateway's start in `gateway`.
