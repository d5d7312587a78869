Replaced by a Create that waits for its entry again: see [why it was taken back](#why-it-was-taken-back)

# A Create is promised, and takes no trip

This was the design of 62376a93, where `catalog/promises.go` tells its protocol. Commit ad4a4a73 added it with its model and its simulation, and 5c74624a the probes.

## The problem

With [one trip for a new key](one-trip-for-new-keys.md), an upload of 32 MB by the CLI took 1.17 of the bare bucket's time, against a goal of 0.8. It waited for three trips in a row: the Create, the slowest part and the Complete.
The Create stores no data. By arithmetic, its 75 ms are 0.27 of that ratio.

## The options

| who keeps the Create until its entry | what is wrong |
| --- | --- |
| raft has the upload's record, as an intent that is resolved and has no entry yet | A judge ignores other leaders' verdicts, which is safe only for intents that it has read in the log. Here it could abort an upload that it later settles, and so bring it back. A rebuild loses the upload |
| the members' notes have the command | A new leader must gather them, a listing must ask the leader, and the upload is lost with the disks, which on Fargate go with every restart |
| only the id has the command, which was the first design | If the gateway and the leader die, listings lack the upload, and a first request after 2,048 entries gets NoSuchUpload |
| **raft has the command, and so has the id** | chosen. Those two gaps remain only if the whole catalog is lost as well |

Raft keeps the *command*, and not its outcome. So the log's receipt alone decides that it takes effect once, and no judge needs to know what another has published.
A publication raises the head's count of verdicts, so a judge that has missed one fails its next entry, and reads the promises anew. A command therefore cannot expire in raft.

**What no design can close.** Once every node and disk is lost, only the client knows of the upload. Its id brings the upload back, but no listing can show it before.
A mark that outlasts the receipts would stretch the 2,048 entries, at about 12 MB. I left it out: it needs three faults within 0.1 s, and costs one upload that has no part yet.

A listing could have waited for the promised entries. But then it would fail in an outage of the bucket, which a read must not. So it merges them in.

## The first second

A leader promises only within a second of a client's commit that it has vouched for, counted from that commit's arrival. So it also has found no gap in the log.

That made every Create of a task that has the store to itself take its trip: 75 ms, or a quarter of an upload of 32 MB. So for an hour after a Create, an idle leader renews its evidence every 0.75 s.

| the evidence | verdict |
| --- | --- |
| an empty entry, always | $26 a month, and receipts would age in an idle store |
| a read | It would pass a bucket that refuses all writes |
| a write, and the search for gaps | Built first. It read the last entry twice each time, which may be 400 KiB |
| a write, and a HEAD of the last entry | Built next, and needless beside the guard. I also blamed it for the thin margin of `TestUploadSeeds`, but 0.76 parts succeed for each that fails with it and without, where the limit is 0.75 |
| **a write, beside which the guard reads the store's id** | chosen: 3 cents for the hour. A Create stores no data, and the commit of its first part searches for gaps |

A log that has an entry under way gets no probe, or one that is stuck would go on promising. If the bucket refuses only entries, the first second therefore counts from the first of those.
Eight Creates by boto3, 2.3 s apart, took 82 ms and then 8 to 15. The first after an hour, or after an election, still takes its trip.

## The model and the simulation

The model has 615 states, and catches ten mistakes. Two more cases show that the limits in the docs are real. The simulation keeps the entry from the bucket, loses the gateway, the leader or the catalog, and tries five first requests. It catches six planted bugs.

## What it gains

By itself, it takes a Create from one entry's time, about 80 ms, to 9 ms. The parts of 8 MiB then take 135 ms, and the Complete 87. Those are medians of 30 uploads by boto3, one request at a time.
An upload of 32 MB by the CLI took 1.13 to 1.20 of the bucket's time before, and 0.85, 0.86 and 1.07 [after](runs/overwrites-and-hot-keys.md), together with that day's changes to the path of the bytes. The goal is 0.8.
What is left is the slowest of eight segments, and then the slowest of an entry's two copies and the Complete's looks.

## Wrong guesses

- I took a part's entry to be free behind its Create's. It waits for the least gap between entries, 10 ms, which only a tiny part can notice.
- I gave each new judge a read of its own for the promises. In the simulation's random runs, where every call may fail, that left more writes unanswered than `TestSeeds` allows.
- An orderly stop of all nodes is a loss of the catalog too. So a gateway now waits up to a second for its promised commands before it exits.

## The scan for promises cost the simulation its margin

Every new judge, and so the first commit after each rest, scanned the catalog once more. The simulation aims a fault at a share of all calls, so more of its writes ended with an unknown fate.
`TestSeeds` demands two answered writes for each of those, and failed. These are its first 300 seeds, three runs each:

| build | answered for each of unknown fate |
| --- | --- |
| 1a3612a1 | 2.17 to 2.20 |
| with [the members' search for gaps](bugs/only-the-gateway-searched-for-gaps.md) | 2.04 to 2.05 |
| with promises | 1.90 to 1.93 |
| with neighbouring ranges read in one scan: the missing keys with the intents, and the voids with the promises | 2.06 to 2.07 |

The test is unchanged. The margin is thin, so the next call that is added to a judge's start must pay for itself.

## Why it was taken back

It made an exception to the promise that no write succeeds without the bucket, and [testers lost answered uploads in five ways](bugs/answered-upload-is-lost.md). Its long ids also [let an Abort reach another bucket's upload](bugs/abort-reaches-another-buckets-upload.md).
The model had missed two of the five because it assumed that only a lost bucket can refuse a Create, and that a command's fence can be dropped once it is answered.

| option | verdict |
| --- | --- |
| mend each way | Two of them need the bucket to have the upload, which is the trip itself |
| keep it behind a switch | A second path through the leader, for 75 ms, with a weaker promise |
| **wait for the entry** | chosen |

What is left reads what 62376a93 may have promised: `catalog/promised.go` and `store/promised.go`. I considered dropping the second, since a rolling upgrade keeps raft's commands.
But a full stop loses those, and an old gateway beside a new one hands out ids whose entries are still on their way.

These are medians by boto3 on `mayfly up`, one request or upload at a time, in three turns. The cluster and the client shared four cores of a machine whose load was about 25, so the uploads' figures are rough.

| ms | 62376a93 | now |
| --- | --- | --- |
| a Create (41 each) | 7, 7, 10 | 80, 78, 81 |
| a PUT of 12 kB, for comparison | 88, 85, 89 | 88, 88, 86 |
| an upload of 32 MB in parts of 8 MiB (15 each) | 309, 327, 339 | 455, 437, 389 |

So each upload in parts takes 72 ms longer. An idle store no longer spends 3 cents on probes in the hour after one.
