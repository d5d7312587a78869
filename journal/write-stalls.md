Stands

# Writes that stall with no fault

## The problem

In [runs of `mayfly check`](slow-nodes.md), writes took 1 to 1.6 s for a few seconds, while reads were calm and no node was at fault. Two of the stalls were beside a checkpoint.

## Wrong guesses

- **Truncation's deletes use up the rate limit of `log/`.** A batch puts a prefix 57 ms in debt, and the stand-in allows 100. No entry was throttled in any traced run.
- **One SlowDown makes the appender sleep.** [It did](bugs/one-slowdown-stalls-the-appender.md), and the length and shape fitted so well that I believed it. But there was no SlowDown.
- **The stalls set the hand-off's p99.** That is simply its largest file by htslib: [thirteen parts in a row](last-milliseconds.md#what-is-left).

## What it is

Throwaway timers in the appender split each entry's time into judging, storing and publishing. **All of a stall is in storing, that is, in the stand-in bucket.** It syncs every PUT to the lab machine's disk, which all other work shares.
The first traced run had stalls of up to 0.9 s, one beside a checkpoint and one 20 s from any.

Then two clusters ran the same check side by side, one on the disk and one in memory. A third process only synced 4 KiB to that disk, again and again. These are the longest times in each second, in ms.

| second | 1 | 2 | 3 | 4 | 5 | usually |
| --- | --- | --- | --- | --- | --- | --- |
| the lone sync | 171 | 148 | 164 | 267 | 170 | under 10 |
| an entry's PUTs, on the disk | 470 | 551 | 501 | 616 | 609 | |
| in memory | 246 | 100 | 174 | 127 | 126 | |

Later in that run the two clusters' three cores were overrun, at load averages up to 139. Then PUTs took 1 to 2 s in both, with a quick disk. So a starved stand-in does the same.

On a quiet machine with the bucket in memory, `mayfly bench writes` made 9,267 entries, and at least three checkpoints. The longest took 166 ms to store, 26 to judge and 40 to publish.

So there is nothing to mend in the store, as [once before](what-a-write-waits-for.md#the-one-second-stalls). Run timed checks with their folder in `/dev/shm`, and on cores of their own.
