# Stalls and failures that were seen, but not reproduced

**State:** open. None lost data or gave a wrong byte. **Found by:** the project's own runs with faults, and testers who did not write the code.

None has a test, since nobody can yet make it happen. Each gets a file of its own once its cause is known.

| what was seen | where | what is known |
| --- | --- | --- |
| A copy hung for 30 s, from a client that had been cut off for 15 s. | [the first run with losses of power](../runs/power-losses.md) | TCP's back-off is a guess. No packets were captured. |
| A gateway did not read after the faults had ended. | `TestUploadSeeds`, [seed 494](../staged-writes.md), once | One seed then gave many traces, and that one is lost. [The likely cause](../exact-simulation.md#seed-494) is fixed. Some 50,000 exact runs of that day's code did not repeat it. |
| Uploads beside a flood showed no progress for 37 to 94 s. | a tester's load on 505ead59 | [One cause of such silence](upload-silent-while-read-back.md) is fixed. Two floods before that fix showed 12 s at most, so it may not be this one. |
| Linked requests stalled for over 3 s, 16 times. | the recorder, seeds 771004, 771005 and 771007 | They were not all traced, and the recorder has not been run since. A linked copy can now [wait 1.2 s more](linked-copy-tells-an-early-date.md). |
| A linked key stayed locked for 70 s, where 60 are promised. | [the second run with losses of power](../runs/power-losses.md) | A late renewal of the lock is a guess. A gateway now tries longer to free a key, and no key stayed locked too long in two runs under such faults on one machine. |
| 33 requests stalled for over 3 s while a member was paused, cut off or killed, the longest for 4.7 s. | `mayfly check --duration 90s --up=--profile=rough`, seed 812698935, on four shared cores | Those three faults alone passed with 2.66 s, and failed on 505ead59 with 3.33 s. Whether it is [full cores](full-cores-stall-requests.md) or the profile's slow requests was not traced. |
| The checker found 334 stalls and 503s. | a tester's run with links, at load averages of 72 to 166 on 32 cores | They were not traced. [Full cores](full-cores-fail-requests.md) are a guess. |
| Two linked Completes took 3.7 and 5.5 s with no fault. | [a run with losses of power](../runs/checks-that-can-fail.md#the-soak-and-losses-of-power), seed 7301 | The cores were 98 % busy, and direct writers replaced their keys meanwhile. The soak has since shown [four stalls of that shape](linked-wait-adds-to-an-election.md), and none with the same seed on more cores. |
| A request stalled for 4.36 s with no fault, in a run that passed. | `mayfly check --linked --retries --only=linked-lost_replies`, seed 931071585, at a load average of 198 | It was not traced. |
| The store did not serve within 60 s of a fault, three times, and was mostly away for 90 s amid 10,000 parts. | a tester's fuzzer, on four full cores | The same seed did not repeat it. Full cores are a guess. |
| 35 writes failed beside one 500 of the bucket. | the same tester, on those cores | Three repeats had no failure. |
| Recoveries took up to 59 s, with stalls and 503s. | the recorder, on cores that were 98 % busy | A lighter run, at 73 %, broke no promise. |
| Two rebuilds did not end in 60 s, and one member exited. | a proxy that gave 403 to a tenth of the members' requests | The member's test of the bucket had failed five times in a row. The rebuilds were not traced. |
| Writes stopped for over 30 s, and for 12 s in a repeat. | a proxy that gave SlowDown to the leader alone | aeda2dc2 took 13 s. It was not traced. |
| 60 linked requests stalled for over 3 s. | `mayfly check --linked`, seed 873768320, on three cores | aeda2dc2 had 30 there. Neither was traced. |
| 4 of 768 cold reads failed. | a proxy that hung 30 % of GETs | aeda2dc2 failed 1 of 408. Several hangs in a row would explain it. |
| One `fsck` did not end in 120 s. | steady writes, with reads of the log 2 s late, on a busy machine | It was not traced. |

## Two reproductions that failed among twelve at a time

Both held when run alone.

- **C22 got 507.** Its agent's case alone took 25.4 GB of disk, and 25.6 GB on 505ead59. The gateway's has twice the parts. Together they need more than the machine had free, and a member refuses writes on a full disk.
- **C3's log was not truncated.** Its 1,100 overwrites of one key took 549 s while a second write [waited for its second's end](moved-date-hides-an-edit.md), and 24 s on 505ead59. That wait is gone.
  The truncation followed within 4 s on both builds, so the failure itself is unexplained. The case ignores the answers to its batches, and if two are refused, no checkpoint is due.

## On format 8

[The 503s after a salvage](salvage-ends-before-the-members-notice.md), and the segments that stayed in [a tester's runs](../runs/aimed-faults-of-format-8.md), have been traced since. That record also has stalled writes.

## From the testers of 62376a93

None of these has a reproduction yet.

- Downloads stayed on a full gateway for a minute after 8 s of a slow bucket, at a tenth of their speed. The suspect is `leaveBucket` in `agent/spilled.go`.
- Members grew to 2.3 GB, and commits slowed fourfold, under a steady loop of copies and aborts. The suspect is the range clears of `closeUpload`. A million keys took 2.9 GB.
- Reads once waited 31 to 37 s for a byte, at small gateways under a storm and a throttled bucket.
- Slow downloads of a deleted key broke in every run of the recorder, up to 27 of 96, and [were excused](../runs/promises-under-load.md).
- A mount's call hung for 100 s, and a Complete got 503 when listings took 4 s.

## Two tests on the real clock

Each failed once at 44859b17 or just before, at a load average of 25 to 60 on six cores. Neither was traced, and both passed in the suite at e6179d92.

- `TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites/large` got SlowDown after 32 s.
- `TestTheFirstReadOfALinkedKeyMakesNoHEAD` saw two GETs for a range of three bytes, under the race detector.
