Stands

# When every node is late, nobody is asked twice

## The problem

On full cores every answer is late, and each remedy for one late peer made more work.

- A holder was overdue after 7 ms, and another was then asked for the same piece.
- An agent that answered another 70 ms late was not used as a source for 30 s. Soon none was, and the gateway sent every byte itself.

## The changes

1. A holder is overdue only after four times what holders usually take, and the bucket joins after five times that. Fetches that are due and those that holders may put off have an average each, so that large downloads do not delay a small one's hedge.
2. An agent is excluded for 125 ms at first. That doubles, up to 30 s, if it fails the first reader that is sent to it afterwards, or fails again within as long as it was excluded.

[Limits on a peer's silence](own-time.md) also leave out the node's own pauses, and [a reader keeps its fetch](bugs/late-bucket-refuses-cold-reads.md#thousands-at-once) from a bucket that is only late.

## What each gains

One gateway, its instances, agents and clients shared four cores, and read objects of 64 MiB flat out. Other work ran on those cores too, and up to 31 % of them were withheld. Every byte was compared. Each figure is one run.

| bytes, for each that is read | before | now |
| --- | --- | --- |
| from instances and the bucket, with the later overdue alone | 1.32 and 0.02 | 1.05 and 0.04 |
| with the bucket's later joining too | | 1.07 and 0.01 |
| sent by the gateway, when four agents read each object at once | 0.97 | 0.65 |

**Cost.** A full gateway notices a stalled holder later. A dead agent costs a few more readers their 70 ms before it is left alone for 30 s.

## What they do not mend

`TestNoRequestStallsOrFailsOnFullCores` still fails as [its known issues](bugs/full-cores-fail-requests.md) say. In one run, at a load average of about 140, it found no wrong answer and no failed read.
But 207 and 212 writes failed beside 600 clients, and requests stalled for over 3 s in all three cases. Neither change touches writes, or the members' elections.

## Not built: one budget for hedges, repeats and exclusions

The two changes already keep the extra bytes under a tenth. A shared budget would also let a storm among instances use up the hedges that the bucket's reads need, just when those are many.
So the bucket's hedges keep their own.

## Mechanisms that were taken out, one at a time

Each was judged by the tests of late, slow and stalling buckets in `internal/datapath`.

| mechanism | without it | verdict |
| --- | --- | --- |
| cutting a crowd's misses down to cells | every short range now begins so | deleted |
| a linked reader's own 10 s before it gives up its memory | the rule for late buckets covers it | deleted |
| taking the bucket's lateness off a turn's time | 40 reads take 7 minutes | kept |
| smaller rations at a late bucket | reads fail at 3.5 s | kept |
| more turns at a late bucket | nothing is lost while memory is plentiful, but reads fail when it is not | kept |
| a turn that is stuck making room for another | the same | kept, with a new test |
