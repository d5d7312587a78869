Stands

# Answering parts before they are durable

**Problem.** A durable part costs a trip to the bucket and the time of its segment, whatever the store does. htslib sends one part at a time, so [its floor](tuned-clients.md) is 0.8 of the bare bucket's time, and that of the CLI's large uploads is 0.68.
But no client needs a part to be durable until its Complete. So an agent may answer parts early, and hold the Complete. That weakens what a part's 200 means, so it is a switch, and off.

## Who makes the answer

A part's answer has its MD5, and often a checksum, and may be given only for a request that is allowed.

| option | why, or why not |
| --- | --- |
| The agent takes the whole part, hashes it, answers, and then sends it on | Not built. The agent would need the gateways' decoding of signed chunks and all their checksums. MD5 alone is 1.4 core-seconds a GB, and the agent uses 1.1 today. It cannot check another user's signature, so any local caller could make an upload fail |
| Gateways answer early | Not built. Each death of a gateway would fail uploads from many machines, and an agent dies with the tasks that it serves |
| **The gateway makes the answer, and the agent gives it** | The gateway already asks the agent, at a body's last byte, whether the write is still wanted. That question now carries the answer's headers |

In the chosen design the agent hashes nothing, and a bad signature, checksum or upload id is refused at once, as without the switch. A gateway that is short of memory slows the client down as before. The price is that a part still waits for its way to the gateway, and for its MD5 there.

## What the agent then owes

- **The client's retries.** The first plan only sent a part again after a gateway's death, as the agent does for any write. But then one 503 would lose the upload, where an SDK would have tried again. So the agent goes on for a minute, each time as a new write. That is safe because the same bytes replace a part.
- **Order.** The fence that keeps an abandoned write from undoing a later one rests on asking its client, and the agent now says yes in the client's place. So a part waits for an early one of the same number. And a part is not answered early once a later one of its number has arrived, since its client may have given it up just after it was asked.
- **A failure that stops the client.** It is 400 `InvalidPart`. With a 503, an SDK would repeat the innocent request, succeed, and send perhaps 100 GB before its Complete failed.
- **No list that may be short.** The independent tester saw that after an agent's restart, ListParts left out parts that had got 200. A client that builds its Complete from that list would publish a short object without an error, and the first version only warned of it.
  Now an agent lists only uploads that were begun through it since its start. That also stops tools that resume an upload rightly, but nothing tells the two kinds apart. Refusing the Complete instead would have let them send everything in vain. The id's date would have needed clocks that agree.
- **Nothing for an Abort.** Ending the early parts before the Abort is judged would let an Abort that is refused destroy an upload. After it, the gateways refuse those parts anyway.
- **A stop.** A new agent may take over the port at once, and could not hold a Complete for its predecessor's parts. So the old one first waits up to a second for them, and stores any others before it exits.

An outage is noticed in two ways. A gateway that has lost the bucket leaves the headers out, and an agent answers nothing early while one of its early parts is over a second old.

Early parts may hold five eighths of the memory that uploads can borrow. With all of it, a client's next parts would find no room for their copies, and a gateway's death would fail writes that it does not fail without the switch.

## What it gains

These are medians over the bare bucket's, for three seeds, on 32 cores that did nothing else, with 3 to 5 % withheld. The build is 96050245, whose new keys take one trip, but whose Create still takes its own. No operation failed.

    bin/mayfly bench writes --ways agents,early --rows cli,htslib,handoff.x1,whole --duration 2s --scratch /dev/shm --seed N

| | through agents | with early parts | their p99 | floor | goal |
| --- | --- | --- | --- | --- | --- |
| the CLI, 32 MB | 1.24, 1.24, 1.28 | 1.23, 1.18, 1.29 | 1.12, 1.15, 1.15 | 0.58 | 0.8 |
| 430 MB; the p99 is 1.2 GB | 1.10, 1.15, 1.13 | 0.68, 0.71, 0.83 | 0.54, 0.53, 0.59 | 0.26 | 0.5 |
| htslib | 1.16, 1.08, 1.23 | 0.52, 0.60, 0.64 | 0.32, 0.38, 0.35 | 0.27 | 0.35 |
| a hand-off to one stream | 0.50, 0.45, 0.52 | 0.46, 0.47, 0.49 | 0.24, 0.22, 0.32 | 0.23 | 0.45 |
| whole pipelines by s5cmd | 0.42, 0.27, 0.42 | 0.33, 0.28, 0.41 | 0.30, 0.33, 0.40 | 0.15 | 0.3 |
| by the Common Runtime | 0.69, 0.72, 0.68 | 0.66, 0.75, 0.69 | 0.89, 0.91, 0.88 | 0.30 | 0.55 |
| by all ranges at once | 0.88, 0.79, 0.91 | 0.84, 0.81, 0.78 | 1.08, 1.06, 1.11 | 0.39 | 0.7 |
| the peak's uploads, $ an hour | 31.9, 31.8, 31.8 | 22.0, 22.0, 22.2 | | | 15 |

**No median meets its goal in all three seeds.** The switch helps only a client that sends its parts in several rounds. One that sends them all at once still waits for three things in a row: its Create, its last part and its Complete.
Those take about 290 ms, which is also four fifths of htslib's median. By arithmetic, a Create without a trip would take 0.11 off htslib's ratio, and 0.27 off that of 32 MB.
A Complete that is logged as an intent beside its last parts, as a PUT is beside its segments, would take as much off again. That is a change to the log, and was not tried.

A table of 2 GiB in place of 512 MiB gave large uploads 0.63, 0.73 and 0.59. That is within the noise of the rows below, so the default stays.

## Which parts get one large segment

A part in [one segment](segments-of-a-part.md) costs half the fees, and is durable about 40 ms later. Only the Complete waits for that. The first and last rows are from separate runs of the same hour, with under 2 % withheld.

| one segment for | 32 MB | 430 MB | $ an hour |
| --- | --- | --- | --- |
| no part | 1.10, 1.15, 1.13 | 0.60, 0.63, 0.62 | 31.8 |
| **the parts after an upload's first 64 MB** | as above, since it has none | 0.68, 0.71, 0.83 | 22.0 |
| every early part | 1.36, 1.36, 1.32 | 0.66, 0.69, 0.68 | 17.6 |

The last row makes a small upload a fifth slower with the switch than without it, which nobody would expect. The goal of $15 needs segments that several parts share.

**That was not built, because it would cost the goal for time.** By arithmetic, small uploads are a quarter of the bytes and cost $7.00, and the log $2.70. So large ones may cost $5.30, which allows one PUT and one HEAD for every two parts, the first ones included.
A segment of two parts is durable 93 ms later than one of one. No client says which part is its last, so the Complete waits that long too, and 430 MB goes from about 0.55 to 0.65 of the bucket's time, against a goal of 0.5.
Parts would also stay in the agent for 60 % longer, and its memory already bounds long uploads. Besides, consecutive parts would have to meet on one gateway, and the collector would have to count a segment's users.

## With a Create that takes no trip

[The steps of a part](where-a-part-waits.md) were traced again, with `--rows cli.large --duration 2s`, one run each.

| | 430 MB | 1.2 GB | a part's answer, ms | of which it waits for room |
| --- | --- | --- | --- | --- |
| before | 0.69, 0.68 | 0.48, 0.51 | 52 | 17 |
| now, in three builds that differ only in how they get memory | 0.59, 0.54, 0.52 | 0.46, 0.42, 0.44 | 51 | 20 |
| with a table of 2 GiB | 0.53 | 0.33 | 36 | 2 |

So more memory helps only uploads of a GB and more. Half of the smaller upload's time is its end: the last part takes 160 ms, and the Complete 100 after that.
To overlap those, the leader would have to judge a Complete on top of its parts' open intents. That would take about 0.1 off this row and 0.14 off htslib's. [A trial](the-goals-for-writes.md#a-complete-beside-its-parts) does it.

## Pipelines that were slow

One run gave pipelines of 0.88 and 0.97 with early parts, while the hypervisor withheld up to 4.4 % of the cores. **That was not reproduced, and its cause is not proved.** Three further runs gave 0.45, 0.46 and 0.60 for the Common Runtime,
and 0.58, 0.59 and 0.65 for all ranges at once. The slowest was also slowest without early parts (0.51 and 0.59). Its cores waited four times as long for the host, and its seed has a sixth more requests.

Twelve traced pipelines had a median of 0.48, and the slowest took 0.70. The steps of their parts, in ms:

| | room | arriving | of that, dealing | and passing blocks to the hashes | the bucket's window | the entry | the segments |
| --- | --- | --- | --- | --- | --- | --- | --- |
| mean | 5 | 33 | 10 | 10 | 4 | 80 | 103 |
| p99 | 18 | 116 | 48 | 80 | 72 | 110 | 161 |

No step hung. The tail is in the two steps that first touch new memory, and in the window, when a burst of hundreds of MB meets a new gateway. An upload waits for its slowest part, and a median of three pipelines follows one such burst.
Besides, a client that sends all its parts at once gains nothing from early answers, and waits about 40 ms for the large segments.

## The agent's processor time

For uploads, four fifths of it are in the kernel: two fifths read from the client, and as much writes to the gateway. [A trial](trials/cheaper-uploads-in-the-agent.patch) had three changes, which add up from left to right.
These are core-seconds a GB without TLS, in two runs each on a busy host that withheld 21 to 31 %, except in the very last, when it withheld none.

| as it is | wake once for each frame | and huge pages | and lend the kept frames by `vmsplice` |
| --- | --- | --- | --- |
| 1.16, 1.17 | 1.15, 1.18 | 1.24, 1.09 | 1.13, 0.88 |

The guess was that small reads cost the time, but reads are already nearly whole frames. Lending may gain, though these runs cannot show it. It cannot work under TLS, which deployments use, and a frame must not be used again while a failed try's socket holds it. **Nothing was kept, and the goal of a third less is not met.**

## The checker

`mayfly check --early-parts` excuses an early answer in the first 5 s of an outage, and a missing part or a refused listing whose own agent was killed. It does not look for an early answer in the access log, which has how the try ended.
Its first run failed in the finale, with 14 violations. Those clients send parts through agents, have the whole cluster destroyed, and finish the uploads by another way, which is exactly what the switch gives up. With the switch they now use the gateways.

Of its two planted bugs, the one that loses a part with its gateway was missed at first, by a run with a single pause of a gateway. That run has only about ten early parts a second, each for a fifth of a second, over three gateways. `crash-loop`, with twelve deaths, catches it.
