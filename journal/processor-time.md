Stands

# Where the data path's processor time goes

**The goal of 4 core-seconds a GB is still missed on the machine that the results come from.**

## The problem

At a fifth of the peak, on 32 cores of an AMD EPYC, `8a6e8b3f` took 6.5 core-seconds a GB. The same code took 3.4 to 4.3 at a twenty-fifth, on four cores of an Intel Xeon.
The object server, which did not change, took 1.1 to 1.5 times as long on the first, and so did gateways. Instances and agents took about twice as long.

## The profile

By `perf` on the Xeon, in the third run of [instances-bill.md](instances-bill.md). The figures are percentages of each role.

| | gateways | instances | agents |
| --- | --- | --- | --- |
| core-seconds a GB | 1.7 | 0.8 | 0.9 |
| the kernel's copies | 11 | 8 | 29 |
| the rest of its system calls | 6 | 9 | 13 |
| MD5 | 20 | | |
| tags, CRCs, parity, and relays' hashes and cipher | 15 | 2 | 6 |
| copies in user space | 7 | 1 | |
| Go's scheduler, sleeping and waking | 6 | 15 | 13 |
| the collector | 1 | 1 | 1 |
| other Go code, mostly HTTP | 20 | 32 | 15 |
| *first use of memory* | 3 | 18 | 4 |
| *the kernel zeroes each socket buffer* | 6 | 2 | 7 |
| *the bridge, the shaping and the receiver's TCP* | 8 | 7 | 13 |
| *the stand-in's pacing and freezing* | | 5 | |

**The rows in italics are largely the lab's**, and come to 22 % of the whole. A short run never reuses an instance's memory. Not every kernel zeroes what it allocates. A real network has its interrupts, but no bridge in the sender's time.
About half of an instance's wake-ups are the stand-in's too. Slow motion flatters in one way, since Go has fewer threads to wake, and is unkind in another: a part's MD5 ends before the next part comes, so the vector lanes are hardly used.

**The floor of 1.8 leaves things out.** Kernel copies, system calls, MD5 and the other hashes are 1.45 of these 3.4 core-seconds, and the lab's rows 0.75. The other 1.2 is spread over hundreds of functions. For each MB,
a gateway made about 70 system calls and 25 context switches, an agent 70 and 19, and instances 60 and 15.

## What was tried

| change | gain |
| --- | --- |
| [Fewer bytes and calls from instances](instances-bill.md) | About a quarter of the fetching, which is a fifth of a gateway's time and half of the instances' |
| Setting sockets' options without telling the runtime. An agent sets a window for each frame, which woke the monitor thread: a third of its context switches | That thread fell from 3.1 % of an agent to 1.3 |
| Writing a request to an instance from the caller's goroutine, and no listening before an invocation where a shard has one home | The scheduler fell from 7.7 % of a gateway to 5.1. The second also takes 1 ms off a wake-up |
| *Removed:* the agent gathers an upload's writes of 32 KiB | Agents took 0.94, 0.94 and 0.97, against 0.93, 0.95 and 0.92 |
| *Removed:* writes of 128 KiB to the bucket | Gateways took 3.38, 3.33 and 3.47, against 3.46, 3.43 and 3.43. It did nothing over TLS |

The percentages compare two profiles of different shares. The last two rows are multiples of the object server's time in the same run, which follows the host's load, from
`mayfly bench peak --against none --mix 30MB=1 --part-size 8MiB --hot 300MB --read-rate 200MB --write-rate 150MB --duration 8s`, with one gateway and one agent. The commits "Gather an upload's small writes in the agent"
and "Send bodies to the bucket in larger writes" have them. There, writing from the caller's goroutine showed 1.5 %, which is within the noise.

**On the EPYC**, at `ac64c60e`, with `--gateways 6 --machines 21 --cache 7GB --old 0 --duration 10s --seed 301`, one run each:

| core-seconds a GB | gateways | instances | agents | small p99s, ms |
| --- | --- | --- | --- | --- |
| as it is | 1.8 | 0.4 | 2.3 | 64, 73, 68 |
| with the two that were removed, and huge pages in agents and instances | 1.8 | 0.3 | 2.3 | 67, 77, 78 |
| each agent on one thread, and so without hand-overs | 1.8 | 0.4 | 2.0 | 130, 174, 131 |

**Wrong guess: that wake-ups make agents so dear there.** Hand-overs are an eighth of their time. The next suspect is the kernel's copying between cores that share no cache, since the lab lets an agent
and its client run on any of 20. To find out, give each machine neighbouring cores. With no cache and half of the files old, the whole took 6.2 after these changes and others.

Huge pages took a fifth off instances on the Xeon too, and nothing clear off the others. They stay off: the gain ends once memory is reused, and on other hosts [they lost](instance-processor-time.md#what-lost).

Not tried: leaving out the CRC of a cell whose tag is checked (1 % of the whole); two MD5s interleaved on one core (3 %, if a part waited for company); and sending without a copy, where
nothing tells an agent when its client has read a page, so that it could not safely use the page again.

## The profile on the EPYC

One run of `--seed 347 --warmup 1s --duration 5s` at `38f739c0`, slowed four times, sampled by `perf record -a -e cpu-clock`. Gateways are from a second run. The figures are percentages of each role.

| | agents | gateways |
| --- | --- | --- |
| the kernel's copies | 17 | 9 |
| releasing a lock that kept interrupts off, spinning for one, and switching tasks | 16 | 11 |
| MD5 | | 15 |
| the relays' cipher | 7 | |
| their hashes, with AVX2, where the Xeon uses AVX-512 | 4 | 2 |
| tags and CRCs | | 6 |
| copies in user space | | 4 |
| zeroing pages | 4 | 0.4 |

Besides the kernel's deferred work, no other function has 1 %. On the Xeon the second row is about 6 % of an agent, and is mostly the waking of threads. So there is no one cause, and nothing here could take off the third that the goal needs.

**Copying between distant cores is not the cause**, since all copies are a sixth. In the second run each machine was held to eight neighbouring cores, and the copies' share stayed at 18 %. The hypervisor hides which cores share a cache, so they may not have been neighbours.
Fewer relays took 14 % off agents, but [lengthened the tail](the-tail-at-the-peak.md#bursts-again-and-again).

## Why gateways took 4.1 with a cache

That run was the first on a fresh virtual machine, whose host must supply each page when it is first touched. The object server took three times its usual time in it too. A cache that is still filling puts
every byte into a fresh page, so it suffers most. On a machine that had run before, the same cache [took 3.1](young-generation.md), against 3.0 without it.
