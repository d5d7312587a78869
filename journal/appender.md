Stands

# An appender that serves no clients

## The problem

The first gateway used to append everybody's commits. A commit waits for several replies in a row, and on a gateway whose cores are full
[each reply queues behind object bytes](full-cores.md). So one busy gateway stalled the writes of all, for up to 5 s against the promised 3.

It also made failure hard to detect, since a busy appender looks like a dead one. Gateways pinged it, kept a record of its standing, and passed it
over. Then two appended at once, and the loser [relayed its commits through the catalog](rival-appenders.md). That took 14 timers.

## The options

| where the appender runs | verdict |
| --- | --- |
| the first gateway, with standings and the relay | The loser. It was last in `2f5df1b`. |
| a gateway that the operator keeps out of the balancer | It [halved the stalls](busy-links.md#writes-stalled-for-48-s-with-no-fault) once. It needs one more machine, and keeps every timer. |
| a process of its own, elected by a lease | Not built. A lease takes 2 s to end, and that is a fourth role to run. |
| **the catalog's leader** | Chosen (`c8512c3`). It is already elected, has the bucket, and applies entries without crossing the network. |

| how commits reach the leader | verdict |
| --- | --- |
| as keys in etcd, which it watches | Not built. It would serve an outside etcd too, but adds two writes to each commit, and a key can outlive its sender. |
| directly, on a new port | Not built. Gateways would need to find the leader and judge its health, and one that is cut from the leader alone could not commit. |
| **through the member that the gateway uses for lookups** | Chosen. It costs one more hop for two gateways in three. A gateway that can look up a key can commit, and its catalog client already knows when to move. |

Raft does not notice a leader that has lost only the bucket. Handing the leadership on would need a rule to tell that from a slow bucket, and from an
outage for all. Instead [the hedge](log-hedge.md) sends a late entry through another member, which needs no rule.
That was wrong, and [the leader now hands over](leader-without-the-bucket.md).

## On real machines

Fifteen virtual machines of two cores, three of each role, with `--internal-tls` and no gateway cache. They talk through tunnels that use their own cores. Three copies of
`mayfly check --endpoints … --clients 48 --rate 175 --duration 75s` offered about 580 requests a second, and opened with 768 MiB of uploads. One or two busy
loops ran beside each gateway, so its machine was 90 to 100 % busy. At 30 s the first gateway was paused for 8 s. At 45 s the catalog's leader was paused for 6 s, and at 60 s it was killed.

Old and new ran in turn, both on top of `52bb3b9`. Each cell has one figure for each run, and leaves out the paused gateway until 20 s after it woke. No request failed, and every history was linearizable.

| | one busy loop: old | **new** | two busy loops: old | **new** |
| --- | --- | --- | --- | --- |
| requests served a second, before the faults | 465, 499, 393 | 545, 541, 492 | 318, 278, 407 | 388, 423, 483 |
| a write's stall, s: median | 0.77, 0.74, 0.80 | 0.41, 0.40, 0.48 | 1.02, 1.11, 1.20 | 0.57, 0.54, 0.45 |
| p99 | 3.7, 2.5, 4.2 | 1.6, 1.6, 1.7 | 3.0, 4.5, 3.3 | 2.1, 1.7, 1.8 |
| longest, with no fault | 4.5, 3.9, 5.8 | **3.1, 3.0, 3.2** | 4.4, 5.6, 3.8 | **4.2, 4.2, 4.5** |
| longest, first gateway paused | 2.5, 2.7, 2.6 | 1.4, 1.9, 1.4 | 3.3, 2.5, 2.9 | 1.5, 1.8, 1.3 |
| longest, leader paused | 4.0, 3.4, 2.2 | 2.0, 1.8, 2.2 | 2.3, 2.5, 2.4 | 2.3, 1.6, 1.6 |
| longest, leader killed | 3.0, 3.1, 3.4 | 2.7, 2.8, 2.6 | 3.1, 6.6, 4.0 | 2.5, **3.3, 6.2** |
| writes that stalled for over 3 s | 115, 7, 99 | 1, 0, 1 | 46, 364, 86 | 17, 13, 20 |
| longest stall of a read, s | 2.0, 1.4, 3.5 | 3.0, 2.4, 2.2 | 2.6, 3.7, 2.2 | **3.5, 3.6, 3.7** |

The last period also holds the paused gateway's return, and a checker's upload of 96 MiB to it, which was the stall of 6.2 s. One more run of the old code, with two loops, also stalled for 6.2 s, and failed a request.

Three last runs compared `c8512c3` with `d94b3ec`, beside one busy loop. They cut the first gateway off for 8 s, and then each member for 6 s. The longest stall of any
request was 2.9 s in both runs of the new code, and 4.2 s in the one run of the old.

**So the 3 s hold through every fault beside one busy loop, with little slack, and are just missed in the opening rush. Beside two they are still missed.**

## What is left

I expected the longest stall to fall with the median, and beside two loops it did not. What remains is a gateway's own queue, and reads stall in it too. An execution trace
of one such stall showed two reads of 96 MiB beginning. For two seconds 200 to 300 goroutines were ready to run, and some waited a second for their turn.
The reads' longest stall is probably worse than before because clients that no longer wait for commits send more.

`--bulk-window` should be about 50 ms of the gateway's link, and its default is seconds of these gateways' work. With 16 MiB and two loops, three runs had 2, 2 and 4 writes over 3 s.
But they served only 320 to 342 requests a second, and their longest stalls were 4.1, 4.6 and 4.7 s. The default was left alone. The old code with that setting had 162 such writes, in one run.

## What it costs

The longest wait of a commit, simulated (`go test ./internal/metadata/commitlog/simulation -v -run 'AFaultOf|Starved|Outside'`). The new figures are the worst of four elections.

| | old | new |
| --- | --- | --- |
| the first gateway is killed, or paused | 0.3 s, 1.1 s | 0.1 s, 0.1 s |
| gateways are cut from each other | 0.3 s | 0.1 s |
| the appender loses the bucket | 2.1 s | 0.4 s |
| the appender loses the catalog | 2.4 s | 1.5 s |
| the catalog's leader is killed | its election | **1.7 s**, with an election of up to 1.2 |
| a starved appender stops | 1.8 to 2.4 s | 1.8 to 2.6 s |

- **An election costs writes a little more**, because the new leader must first read what the old one left. It starts on that at once, while the gateways are still learning of it.
- **It is no less code.** The product has 205 more lines, the hedge and the calls between members included. But those 14 timers became three.
- **An outside etcd is worse off.** The first gateway still appends there, and the others go down the roster when a call finds no answer. With no standings and no relay, a
  first gateway that is half cut off can fail the others' commits. Keeping both designs for that case was not worth the upkeep, and that way to run [has since been removed](no-outside-etcd.md).
- **Three duties had stayed with the appender unnoticed.** Only a gateway can free the memory of an overwritten object, so replies now carry the released blobs.
  The last [mark](lost-history.md) would die with the catalog, so the sender writes a spare one if the catalog falls silent. And a member must now prove that its bucket is the right one, and honours conditions, before it writes an entry.
- With cores to spare nothing changes. `mayfly-lab full-catalog --objects 2000 --rounds 1 --duration 6s --up=--gateways=4` gave commits a p50 of 74 ms and a p99 of 95 to 97, old and new (one short run on a shared machine).

## What went wrong on the way

**I thought that rivals could no longer starve, and beside an outside etcd they did.** When the first gateway came back after a crash, everybody turned to it. The stand-in still had seven commits,
lost every race for them, and failed them after 6 s. Now an appender that loses hands its queue back, and the senders look for the appender afresh. Doing that on the first loss was wrong too:
a loss to a paused gateway's leftovers sent commits back to wait for it a second time, 4.2 s in all. It takes two losses in a row.

The first run on real machines committed nothing. A result had meanwhile gained a last field that is known only by where its record ends, and a reply holds several results. The simulation passes
values and not bytes, so it could not see that. The reply's encoding now has a test of its own.

## A late finding: two spells of leading at once

`TestUploadSeeds` failed at seed 1325: after the faults, the leader answered for good that it did not lead. With that seed it failed 49 runs of 1,200, because the order of
goroutines within one instant is left to chance. The simulation can elect one member twice, so that two calls of `Host.Lead` overlap. The host remembered only the call that
began last, and when that one ended first it forgot the other. A real member makes its calls one after another, so it should not meet this. The host now remembers every
call that is under way. The test is unchanged, and that seed passed 2,400 runs of 2,400.
