Stands

# The goals for writes, row by row

**The result: whole pipelines meet their goals, and most single writes do not.** Some goals are below what the bucket alone takes for this design's requests. Others could be reached, and are just missed.

## Two floors

[The benchmark's floor](tuned-clients.md#choices) is derived, and holds for any design: it counts one median trip. A row within a tenth of that counts as met. **No row that misses its goal is within a tenth of that floor.**

*This design's floor* is measured. [A patch](trials/floor-of-the-write-design.patch) has the benchmark's client send the bare bucket the requests that a write waits for: the segments, the entry and its copy, the three looks, and a Complete's HEADs.
It has no agent, gateway, raft or batching. Bodies arrive at once, an MD5 is a sleep at 690 MB/s, and reads come from the client's own memory. To get below it, a protection, the stored format or the goal for fees must go.

    bin/mayfly bench writes --ways design,design-early --scratch /dev/shm --rows ROWS --duration 7s --task-rate 10

## The rows

Figures are medians over the bare bucket's, through agents, on 32 idle cores of an AMD EPYC. Those with a count are new. They are of 62376a93 with [a trace](trials/trace-a-commit.patch), or of the commit that added this entry, and had up to 0.4 % withheld. No operation failed.
The others are from the runs of 266d472c, a2702ca3 and 06f92d91, in which a large upload is a single one, and a pipeline the median of three. Each floor is one run, of as many operations or more, but the task's is of 40 tasks at 10 a second.
In the new run of the hand-off, and those of 42 with early parts, every urgent commit [read both copies](#what-was-tried), which flatters them by up to 2 ms a request.

| row | goal | figure | any design's floor | this design's | verdict |
| --- | --- | --- | --- | --- | --- |
| a PUT of 12 kB | 1.4 | **1.51** of 204; 83 ms | 0.96 | 1.33; 76 ms | **Out of reach**, narrowly. The goal leaves 4 ms. Three rounds of raft and two syncs take 3.8, of which a late segment can hide 1.2. The agent takes 1 more, before any call from the gateway to a member |
| of 1 MB | 1.15 | **1.36** of 204; 88 ms | 0.96 | 1.16; 80 ms | **Out of reach**: the goal is below the floor. The bucket drew 65 ms in that run, and 69 in the floor's |
| of 10 MB | 0.7 | 0.65, 0.69, **0.72** | 0.61 | 0.66 | Holds, with no margin |
| 32 MB by the CLI | 0.8 | **0.88** of 42, and 0.78 of 24; 240 and 222 ms. Runs of six gave **0.82** | 0.57 | 0.74; 204 ms | **Just missed**, by up to 21 ms. It held in one run of five |
| 715 MB by the CLI | 0.9 | **1.06**, 0.90, 0.87, 0.87 | 0.64 | 0.78 | Holds in three runs of four |
| htslib | 0.9 | **0.92** of 42; 639 ms | 0.82 | 0.86; 587 ms | **Just missed**, and within a tenth of this design's floor. The goal leaves 27 ms for seven requests |
| a hand-off | 0.45 | 0.36 of 36 | 0.23 | 0.30 | Holds |
| its p99, which is a file of 62 MB by htslib | 0.56 | **0.62** of 36 | | 0.58 | **Out of reach**: the goal is below the floor |
| a task, at 100 a second | 0.6 | **0.62** of 300, twice, with [the change below](#what-was-tried) | 0.37 | 0.48 | **Just missed**, by 33 ms in 32 requests |
| at 200 a second | 0.6 | **0.64** of 800, with it | 0.37 | 0.48 | **Just missed** |
| whole pipelines by s5cmd | 0.35 | 0.26 to 0.29 | 0.15 | 0.17 | Holds |
| by the Common Runtime | 0.6 | 0.44 to 0.47 | 0.32 | 0.40 | Holds |
| by all ranges at once | 0.75 | 0.53 to 0.61 | 0.41 | 0.50 | Holds |
| the peak's fees, $ an hour | 29 | **32** | | 30.9, by arithmetic | **Out of reach** together with the goal for large uploads: [fees and time are one dial](request-fees.md#why-29-and-15-are-out-of-reach) |
| *with early parts:* 32 MB | 0.8 | **0.84** of 42, **0.82** of 24 | 0.57 | 0.74 | **Just missed.** [A Complete beside its parts](#a-complete-beside-its-parts) should meet it |
| 715 MB | 0.5 | **0.61**, 0.45, **0.51**, 0.48; 430 MB took **0.56** | 0.26 | 0.28 | **Just missed**: it holds in two runs of five |
| htslib | 0.35 | **0.41** of 42, and of 24 | 0.27 | 0.32 | **Just missed.** That Complete should meet it |
| s5cmd | 0.3 | 0.27, 0.28, **0.31** | 0.15 | 0.15 | Holds, with no margin |
| the Common Runtime | 0.55 | 0.44, 0.45, 0.46, 0.51, **just over 0.55, 0.60, 0.88** | 0.32 | 0.41 | Holds in four runs of seven. [The slow ones](early-parts.md#pipelines-that-were-slow) are not explained, and their p99s miss |
| all ranges at once | 0.7 | 0.58, 0.59, 0.64, 0.65, 0.67, 0.68, **0.97** | 0.41 | 0.51 | Holds in six runs of seven, likewise |
| the peak's fees | 15 | **22.4** | | 17.6, measured with one segment for every part | **Out of reach** [together with the goals for time](early-parts.md#which-parts-get-one-large-segment) |

## The points

Only the copies' times were measured again for this table. The rest is what each entry shows.

| point | figure | verdict |
| --- | --- | --- |
| One trip for a new key | [Built](one-trip-for-new-keys.md), with the model, the simulation and planted bugs | Holds. The one protection that is given up is [in the limits](../docs/limits.md#a-new-key-on-s3), and could not be closed |
| A Create takes no trip | [9 ms](create-without-a-trip.md) | Holds. The first after an idle hour or an election takes its trip |
| Segments open early; one or two for a part | [Both were built and timed](segments-of-a-part.md) | Holds |
| Early parts | [Built](early-parts.md). Parts after an upload's first 64 MB get one large segment | Holds, but for the rows above |
| A copy in parts moves under 1 % of its bytes; a rename is atomic | 0.4 MB of 2,000 | Holds |
| That copy takes half of the bucket's time | **0.63**: 2,395 ms against 3,786, in one run | **Out of reach** while a part's answer waits for its entry. At the floor's 72 ms, 24 rounds and the Complete's two trips take 0.5 with no software. A part takes 84 ms |
| Publishing takes 1.3 times a copy: 20 kB | **3.1** | **Out of reach**: [its source and its PUT are two trips](publishing-to-a-link.md#keeping-the-protection) |
| 350 MB | **1.52**, of three | **Out of reach** by arithmetic, and not by a measured floor. A part's last byte waits for the bucket's own bytes, so a part takes 170 ms. Five rounds, and the Create and Complete with their looks and notes, make 1.4 |
| 2 GB | **1.4** | **Just missed.** The same arithmetic gives 1.16. A round takes about 210 ms, and the other 40 were not traced |
| The leader shares its queue | [91 ms beside a bulk delete, and 78 calm](leaders-queue.md#measurements) | Holds |
| A gateway's core-seconds for a written GB: 2.3 | **4.4** | **Out of reach**: by the profile, the kernel, ciphers, hashes and parity take [3.15](write-path-cores.md#what-stands-in-the-way) |
| The agent's: 1.0 | **1.4 to 1.5** | **Out of reach**: the kernel and AES-GCM take 1.08 |
| The instances' share is halved | 1.1, from 3 | Holds |
| A PUT of 12 kB takes 4.45 core-ms | **6.5** at 1,500 a second, and **12.3** at 300 | **Missed.** [The time is spread evenly](small-requests.md#processor-time), but no floor was shown |
| 200 tasks a second leave the leader's four cores half idle | **2.4 to 2.6** are busy | **Missed**, likewise |

## Where the rest goes

These are means in ms since the request reached its gateway, from the traced runs. The tiny PUTs, and three quarters of those of 12 kB, were among 100 tasks a second.

| | a tiny PUT | 12 kB | 1 MB | a part of 5 MiB | of 8 MiB, among four | a Complete | a copied part |
| --- | --- | --- | --- | --- | --- | --- | --- |
| requests | 5,402 | 804 | 204 | 213 | 127 | 85 | 239 |
| the catalog is read, and the body hashed | 3.0 | 2.9 | 4.4 | 13.7 | 26.7 | 5.5 | 4.4 |
| the client is asked, and the leader has the command | 4.7 | 4.4 | 5.6 | 15.5 | 29.1 | 7.7 | 5.8 |
| its entry leaves | 12.1 | 10.2 | 8.0 | 19.2 | 35.1 | 10.9 | 13.1 |
| the bucket has both copies | 78.8 | 76.3 | 74.1 | 85.1 | 101.9 | 76.6 | 78.3 |
| the gateway hears that it is published | 84.7 | 81.9 | 78.2 | 89.9 | 107.1 | 82.6 | 83.6 |
| the segments are stored, or found | | 60.4 | 73.0 | 97.4 | 123.2 | 82.2 | |
| the answer | 85.2 | 87.1 | 86.1 | 103.0 | 126.7 | 90.5 | 84.1 |

A linearizable read takes 0.85 ms in the member, a publication 0.84, the sync of the notes 0.37 and that of a claim 0.87. A verdict takes the gateway 3.9 ms with a claim, and 2.2 without. The agent adds 1 to 1.5.
No step sets up a connection, and only the log's pace is a timer of any length. What is left is about ten steps of 1 ms each.

## What was tried

These are a task's medians at 100 a second, where the bucket takes 1,800 ms and the goal is 1,080. [A patch](trials/milliseconds-of-a-commit.patch) has a switch for each. A run has 300 tasks, and up to 0.9 % withheld.

| | ms | $ a million | verdict |
| --- | --- | --- | --- |
| before | 1,134, 1,129 | 29.5 | |
| **a gateway with eight urgent commits under way reads the last entry and its copy at once** | 1,116, 1,111 | 30.2 | Kept |
| that, and four reads of the catalog under way before they share calls, not two | 1,130 | 29.9 | No gain |
| that, and a crowd's entries 6 ms apart, not 10 | 1,164 | 32.7 | Worse, in the run with most withheld |
| that, and three looks of the guard, not two | 1,116 | 30.2 | No gain |
| all of these, and exact sleeps while the client's TCP is asked | 1,102 | 33.7 | It still misses, and costs a ninth more |

- **Reading both for every urgent commit failed a test.** It takes 2 ms off a tiny PUT and 0.6 off one of 1 MB. But `TestSeeds` then had 1.96 answered writes for each of unknown fate, where it demands 2, since each call is a chance of a fault. It found no violation.
  The test is unchanged, and has 2.006 with the rule that was kept. A lone commit would also pay for the whole read, and a crowd shares it.
- **The question to the client's TCP sleeps for too long.** The first pause is 50 µs, but an idle Go process sleeps for a millisecond at least, and nearly half of all writes take that pause. An exact sleep would gain 0.45 ms.
  But it holds a processor of Go's meanwhile, which a gateway on one full core cannot spare.
- **Not built, by arithmetic:** reading a part's body while its upload is looked up gains 2 ms, but a closed upload would be refused only after "100 Continue". Sending a small Complete's HEADs twice gains 2 ms, and adds to the fees.
- **A wrong guess:** I expected a timer or a serial sync of several ms. There is none.

## A Complete beside its parts

With early parts, a Complete waits for its last parts, and then for its own trip. With its entry beside those parts, the floor of 32 MB falls from 0.74 to **0.45**, and htslib's from 0.32 to **0.20** (`--ways design-overlap`). It is the only large gain that is left.

[A trial](trials/complete-on-its-parts.patch) builds that in 230 lines. The gateway's question gives the agent each part's sealed record, and the agent sends those with the Complete at once.
These are single runs of 12 uploads on three cores, **slowed four times**, which flatters computing, so compare only the two columns. Every byte was read back.

| with early parts | the product | the trial |
| --- | --- | --- |
| 32 MB by the CLI | 0.78 | 0.47 |
| htslib | 0.30 | 0.18 |

The trial was not timed in real time on idle cores. Its first version was, and gave 0.81 and 0.37 against 0.82 and 0.41, because the leader declined every Complete: it looked for a part's blob in the version's parts, which do not carry one.
The trial also **fails `TestAnEarlyPartOutlivesItsGateway`**. A part that is sent again has another blob, for which the Complete waits in vain until it answers 503. It should read the parts anew.

**It is not in the product.** It changes four of the rules that keep a write from being lost, and the model, the simulation and the planted bugs have not been taught any of those changes:

| rule | what the trial changes |
| --- | --- |
| A command that meets an intent is declined | The Complete is judged as if its parts' intents had been settled, and must be cancelled with any of them |
| Intents are settled in any order | The parts' come first, also under a new judge, or a part's record would outlive its upload |
| A rebuild decides each intent by itself | A late segment can beat its plug after the Complete was found to lack it. The old catalog could then acknowledge what the new one has cancelled. So the parts must be decided first, and the counts must follow both verdicts |
| A later part overtakes a Complete | The Complete has read the same position as its parts, so the fence needs an exception |
