Record

# Faults aimed at the changes after f7dd1c64, the planted bugs and the soak

A tester who wrote none of the product read each change as it landed, and aimed faults at it on real processes. **No run lost data or gave a wrong answer.**
Seven developers shared the machine, whose load average was mostly 200 to 300.

## What reading found

| what | now |
| --- | --- |
| **A linked read could crash its gateway.** Both copies of a request shared their caller's map of headers. The slower one read it at each try, while the caller deleted `Range` from it after a 416. It was not reproduced | fixed in ae970667 |
| **The first rule for slow clocks could revive a deleted key.** Played with longer backoffs than Java's, it believed the fourth held-up attempt of a right clock in up to 2 % of calls whose timeout was 2 s or less | [the second refusal is held longer](../slow-clocks.md), since e8e18723 |

## Aimed faults that held

| subject | commit | what was tried |
| --- | --- | --- |
| a mount's short parts | ef4a7304 | `files.py edits`: 60 files of odd parts were written, cut, synced, renamed and copied at and beside the parts' ends. They and their 65 copies equalled a model, also after a rebuild |
| a long linked read that the data path overtakes | a5a56c09 | 164 open-ended reads met an overwrite or a delete at 0 to 15 MiB, a halt of 35 s, dying gateways, or a bucket that reset a tenth of its answers. All were whole and right |
| the window of instances | 16fcfe9a | A build whose window was always shut still served all that was in memory, within 2.1 s, under seven faults of the bucket |
| buffers that a mount lends to the kernel | 16fcfe9a | 14 readers checked 47 GB through two mounts, skipped and closed in mid-read, while gateways and instances died |
| a copy to a link that begins from memory | c48b6307 | 64 copies met a deleted source, lying or dead instances, or a store's bucket that crawled or died. Each was right or stored nothing, and refusals took 7.9 s at most |
| the migration's new codec | 10083495 | `make upgrades`, from the real programs of formats 1 to 6 |
| the recorder's earlier trials | 10083495 | `mounts`, `backup`, `vanishing`, `spilled`, `crowd` and `repeated` met every demand. But see the slow rebuild below |
| the Creates of an idle store | a975bb06 | None succeeded 1.1 s into four kinds of outage. Five that succeeded at an outage's start took their parts after the loss of every node |

The backup's temporary files were only read, since they need 4 million objects. So were the limit on a mount's open files, and the request to a stripe's former home.

## A rebuild of 110 seconds

In `writes.py repeated`, seed 55, one rebuild took 110 s on busy cores, and the next 16. The trial's demand allows two minutes, so it passed. The same seed at f7dd1c64 took 34 and 27 s.
The members reach the bucket there through a proxy in Python, which accepts connections slowly. Each leader found after a few seconds that it "cannot use the bucket", and handed the leadership on. That ended its replay after 20 to 80 entries.
Probably the replay's own connections held up the leader's probe. A cure would be to count an entry that the replay has applied as evidence of the bucket. **That is not done.**

## The planted bugs

**`make planted` has not passed.** Both runs had the lowest priority, and eight clusters at once on cores that others were using. A first start was stopped after four minutes, since its cores were needed.

| commit | minutes | result |
| --- | --- | --- |
| a5a56c09 | 18 | **Every bug was caught, but the store without a bug failed too.** One write stalled for 3.34 s at a load average of 247. Its history was not kept |
| fe1d1eca | 17 | The store without a bug passed, but **"a part copied from the start of its source" escaped**. Three bugs of the agent's tests did not build, since Go's cache was being pruned. Those were caught later, by themselves |

Only three copies of parts had outrun the racers in that run, and the bug needs one that does not begin at its source's first byte. [The checker now also copies ranges that nobody races for](../test-changes.md#a-planted-bug-that-racers-hid).
It then caught the bug 22 times in one run, where it had been 3. Spilled reads, caches, mounts, early parts, renames and hosts each have a bug, and each was caught in both runs.

The two runs added about 20 GB to Go's cache of builds. Give them a `GOCACHE` of their own if the disk is small.

## The soak

**It has not passed.** Each cluster had its 12 minutes. Three had only four cores, where they want six or ten, so the 1.4 million operations also fall short of the two that it demands.
The script lowers only the racers' load for fewer cores. In the two that failed, those were full, and a write took 0.6 to 1 s with no fault in force. The two that passed ran later, on a calmer machine.

| cluster | commit | seed | operations | violations |
| --- | --- | --- | --- | --- |
| `linked` | a5a56c09 | 412022981 | 379,894 | 40 stalls, 33 late refusals, and one line of the access log |
| `witnessed` | a5a56c09 | 245697231 | 376,788 | 35 stalls of up to 3.59 s |
| `direct` | a975bb06 | 977535616 | 527,870 | **none** |
| `crowd`, on its six cores | a975bb06 | 622907338 | 108,968 | **none** |

- **The late refusals** took 10.05 to 10.3 s, through agents and without the bucket. An agent gave a write up 9.5 s after it arrived, which left too little for its way on full cores. It now does so after 9 s.
  With that, the same clients and seed passed three such outages at 4308de4b, though on a calmer machine.
- **The line of the log** was right, and [the checker was wrong](../test-changes.md#errors-in-the-body-of-a-long-answer).
- **The stalls** that were looked at, five spells of eleven, came with a member's pause or cut, or soon after a long fault. In each, the median of all writes rose to between 1.4 and 2.4 s.
  So a fault's usual second came on top of a queue for the cores, which is [an open bug](../bugs/full-cores-stall-requests.md). They were not traced request by request.

Acknowledged writes got 83 to 84 % of a slow bucket's bandwidth.

## Hosts, zones and TLS

[Seed 586038534 had once stalled for 3.3 s](../hosts.md) on two cores. Its command was not recorded, so this is a guess at it:

    mayfly check --seed 586038534 --only '^zone-' --up=--zones=3 --up=--agents=3 --up=--gateways=3 --up=--tls --up=--hosts=15

At 16fcfe9a it passed, with 2.89 s at most under the loss of a zone. A second run, made to keep its history, **failed with 63 stalls**. Both had the lowest priority, and a compiler ran beside the second.
Its stalls came at and after the end of the cut. From then on a read's median was 0.15 to 0.38 s, where it had been 0.04 during the cut, and a third as many were served. So the cores were short, whatever the zone did.
A third run, at a975bb06 on ten calm cores, passed with 1.35 s.

## Spills

`mayfly check --spills --small --only '^(agent|gateway)-(kill|pause)$' --up=--agents=2`, seed 431400752, **failed** at cc526782. One PUT of 12 MB got SlowDown at once from a gateway whose narrowed link was full, 8 s after another had come back.
Promise 19 allows that beyond a user's share, but this run demands that reads spill before any write is refused. Why they had not was not traced. [Such a write now waits](../writes-wait-in-agents.md#a-flood-of-writes), and the seed passes.
