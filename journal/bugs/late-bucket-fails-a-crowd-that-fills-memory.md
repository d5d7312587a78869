# At a bucket that is seconds late, a crowd of cold reads that fills the gateway's memory can fail

**State:** open, but rare; fixed for a bucket that throttles. **Found by:** the author of [the fix for late buckets](late-bucket-refuses-cold-reads.md#thousands-at-once), who ran its tests again with 128 MiB in place of 2 GiB.

**How it showed.** Of 200 readers, 5 to 165 waited 25 s or more for a byte in each of 12 runs with GETs that were 2 s late and refused three times in ten. With GETs 2 to 4 s late, one reader did in one run.

**Causes.** A trace of the line and of the window showed three.

1. Each refusal made a turn 2 s longer, which passed for a lack of bandwidth. So rations stayed at one cell, a reader needed about twenty turns, and one of those met a long run of refusals.
2. Refusals narrowed the window to ten GETs, which at 2 s each is five a second. The same window allows a prompt bucket 180.
3. Every reader gave its fetch up after 2 s, just before the answer.

**Fix.**

1. A bucket is *only late* if its answers begin late and their bytes never trickle. Its turns are then as large as memory allows for three to a round, and are not timed. That replaces two rules, the extra turns and the cut ration at a late bucket.
2. Refusals narrow the window only to the rate that its narrowest width gives at a prompt bucket.

| runs with a failed read, at the bucket that refuses | |
| --- | --- |
| before | 7 of 8 |
| keeping the fetch alone; no limit on a turn alone; a ration of 1 MiB while throttled alone | 6, 7 and 8 of 8 |
| the wider window alone, at 40 % of its final width | 4 of 8 |
| the fix, at both buckets | 5 of 200 |
| the same, in later runs | 2 of 320, both at the bucket that is 2 to 4 s late, and of one read each |

**Tried, and taken out.** A reader kept its fetch out of the line's memory, while half of that was free. No read failed in 680 runs. But readers of stalled segments then joined the line
after rations had grown, their stuck turns filled its memory, and `TestStalledSegmentsWhoseReadersFillTheMemoryHoldUpNoReadOfOthers` failed in 42 runs of 100.
Keeping the fetch only at a bucket that is known to be late mended that, but failed reads in 5 runs of 320, and once twelve of them.

**Wrong guess.** We took the third cause for the only one.

**What is left.** A few reads still fail where some GETs reach the stall limit of 4 s. So does one whose GET is refused about nine times in a row.

Shorter rounds do not end it. In twelve runs each, the longest wait was 12 to 21 s with three turns to a round, and 13 to 24 s with two. With one, two runs failed 7 and 164 reads.
That bucket lets one GET in forty reach the stall limit, and each such GET adds 4 s to a wait. So any deadline is passed now and then.

**A second cause, and two fixes that cost more than they gain.** At 62376a93 the test failed in 6 runs of 150, with 1 to 23 reads each, and 43 of 30,000 in all. That many together are not the chance of stalls.
A trace showed that the window had learnt the bucket's own lateness from one answer, as 2.3 s where the mean is 3.05. The other early GETs had been given up at 2 s. So the longer waits passed for a queue, and the window narrowed for 15 s before it learnt better.

Both trials take an answer in good time as proof that there is no queue. The last column is a model of a bucket that is 1.9 to 3.1 s late, and also serves only 100 GETs a second. It has 1,600 reads, and is in the second patch.

| rule | the crowd's longest wait, in 30 runs | failed reads where there is a queue too |
| --- | --- | --- |
| as it is | 25 s or more in 7 runs of 250 | 0 and 0 |
| [no queue for a round trip after such an answer](../trials/late-bucket-one-prompt-answer.patch) | 10 to 19 s | 128 and 155 |
| [the same, only for requests with no more ahead of them than it had](../trials/late-bucket-prompt-answer-by-place.patch) | 11 to 22 s | 36, 84 and 139 |

So each would mend one read in 700 at one bucket, and fail one in 15 at another. A wait that varies by 2 s hides a queue of 1 s, which is all that the stall limit leaves. Neither was kept.
With 30 GETs a second and 0.5 s of lateness or more, that model fails nearly every read under all three rules. It lacks the real client's longer patience for a GET that has stalled, and that case was not tried on the real programs.

**What a user can do.** Leave the SDK's retries on.

**Tests.** In `internal/datapath`, `TestACrowdThatFillsTheMemoryOutlastsABucketThatIsLateAndThrottles` fails without the fix. `TestACrowdThatFillsTheMemoryOutlastsABucketThatIsSecondsLate` is allowed to fail.
