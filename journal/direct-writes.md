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

Both copies of an entry, the entries before it, and the instances. None of these was shortened.

## What is left

- Staged writes would take the commit off a PUT's path, and a look off a Complete's. Nothing else comes near that.
- `WithWaiting`, `WithOrigin`, `RestingOn` and `RequireEncryption` still travel in contexts.
- Package `identity` decides whose bucket it is, and by which way. The guard's requests are still in `backing`, the reading back in `commitlog`, and the order of a gateway's start in `gateway`.
