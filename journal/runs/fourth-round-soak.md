Record

# The soak of the fourth round, and ten machines

A reviewer who wrote none of the store made these nine runs on 1e2ebb4, as part of [the fourth round's check](fourth-round-check.md). No run was repeated, and no limit was changed.
The product changed once more while they ran: e9f2d6b waits longer for an owner whose pings are slow. These runs do not cover that change.

**The soak passed: seven runs checked 12,387,184 operations, of which 12,017,017 succeeded, under 6,759 faults.**
**Of the two runs on separate machines, one failed.** In it, [a DELETE that a direct client had given up removed a later, acknowledged PUT](#the-failure-41031).
The documents already name that exception, and this run shows that an ordinary cut is enough to cause it.

## The soak

Each run had a virtual machine of 8 cores to itself, for the cluster and the clients together, with the cluster's files in memory (tmpfs). The programs were stripped of their symbols.
The cores were 70 to 79 % busy over a run. The hosts withheld a further 1 to 7 % of their time, and up to 54 % in single seconds.

    mayfly check --seed SEED --duration 14m10s --clients 400 --rate 2200 --small --up=--gateway-cache=256MiB

Runs with the profile `rough` add `--up=--profile=rough`. A *whole* soak plays the tour, the long episodes, and then random ones alone and in pairs. A *short* one plays only the last, and adds:

    --only '^(instances|scheduler|member|gateway|backing|majority|catalog)-|^(flicker|alone|amnesia|blackout)$'

The stall is the longest on a healthy gateway under one gateway's or member's fault, and its limit is 3 s. The recovery is the slowest return to service, and its limit is 20 s.

| seed | profile | episodes | operations | succeeded | faults | stall, s | longest stall of all, s | recovery, s | largest gateway, MB | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 41001 | `aws` | whole | 1,662,761 | 1,605,367 | 609 | 2.39 | 27.60 | 7.7 | 960 | passed |
| 41002 | `rough` | short | 1,866,887 | 1,839,062 | 1,167 | 2.99 | 10.96 | 4.7 | 1,068 | passed |
| 41003 | `rough` | short | 1,786,130 | 1,732,232 | 1,231 | 2.13 | 12.97 | 8.6 | 1,112 | passed |
| 41004 | `aws` | short | 1,843,575 | 1,799,668 | 1,161 | 2.93 | 11.21 | 7.0 | 1,042 | passed |
| 41005 | `rough` | whole | 1,647,961 | 1,580,821 | 536 | 1.81 | 27.66 | 8.3 | 936 | passed |
| 41006 | `aws` | short | 1,769,729 | 1,719,053 | 1,007 | 2.60 | 11.32 | 8.1 | 973 | passed |
| 41007 | `aws` | short | 1,810,141 | 1,740,814 | 1,048 | 2.33 | 27.97 | 7.1 | 1,032 | passed |

In both whole soaks, 74 % of a slow bucket's bandwidth became acknowledged writes, against the promised 70 %. After each run, `fsck` found no segment missing or leaked.

**The 3 s held with almost no slack**, at 2.99 and 2.93 s. Those two runs were on the machines that lost most time to their hosts, and even without a fault, requests stalled for up to 2.15 s in 41001.
A run that passes leaves no history, so the two stalls were not traced. The three stalls of over 27 s were on the gateway that had the fault, where the limit is 30 s.

These runs prove order and durability at volume, and little else. They had no agents, linked buckets, expiring keys or clients that retry, and most objects were under 320 KiB.
The gateways had caches: clients checked 1,957 GB, while instances sent only 341 GB and the bucket 128 GB.

## Ten machines

There were one object server and two schedulers of 4 cores each, three members of 2, three gateways of 4, and one machine of 8 for the checker and two agents. One of the agents renewed its own expiring key.
Round trips took 3 ms or more. The nodes had `--internal-tls`, and the gateways `--gateway-cache 0 --max-instances 48 --instance-memory 256MiB --time-scale 30` and one linked bucket.

    mayfly check --endpoints G0,G1,G2 --agents A0,A1 --linked-buckets links.json --clients 32 --rate 150 \
        --retries --parts --linked --expiring-keys --seed SEED --duration 9m --keep

Each history was then judged against the table, with `--replay` and with the faults' real times in `--faults`. A cut lasted 15 s. A loss of power killed a machine's programs
and dropped the writes that they had not synced, and they were started again 5 s later.

| at, s | fault |
| --- | --- |
| 20 | one way: what gateway 0 sends to the other nodes is lost |
| 60 | one way: what they send to gateway 1 is lost |
| 100 | one way: what member 0 sends is lost |
| 140 | one way: what is sent to member 1 is lost |
| 180 | member 2 loses power |
| 215 | gateway 2 loses power |
| 250 | scheduler 0 loses power, with its instances |
| 275 | one way: what scheduler 1 and its instances send is lost |
| 310 | one way: what the object server sends is lost |
| 355 | the object server loses power |
| 390 | all three members lose power |
| 430 | the object server, the members, the gateways and the schedulers lose power, in that order within about 2 s, and start again at 439 s |
| 480 | gateway 0 is cut off both ways from every machine, its clients' included |

In 41031 each of the three faults of a single member hit the catalog's leader. In 41032 only the loss of power did.

The stall is again the longest under one gateway's or member's fault, first directly and then through an agent. The figures above 3 s are writes that got 503 through an agent,
for which no time is promised. Without those, and outside the outages of the bucket and of the whole catalog, no request through an agent stalled for more than 1.59 and 2.10 s.

| seed | profile | operations | succeeded | faults | stall, s | longest stall of all, s | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 41031 | `aws` | 312,998 | 306,680 | 13 | 1.37, 5.36 | 27.84 | **failed**: one violation of `RuleNotUndone`, and no other |
| 41032 | `rough` | 304,785 | 296,822 | 13 | 1.30, 5.34 | 29.78 | passed |

The longest stalls of all were direct requests that were sent to gateway 0 just as its clients were cut off from it. They probably waited for TCP to send them again, which leaves the 30 s little slack.
Memory limits, crashes, revocation and `fsck` cannot be judged from outside, and were not. No node's log has a panic.

## The failure (41031)

One client, which used no agent, was the only writer of the key `retried/75/7`. The times are seconds from the start of the run.

| time | what happened |
| --- | --- |
| about 484.2 | The last cut separates gateway 0 from its clients. |
| 484.200 | The client sends a DELETE to gateway 0. |
| 486.200 | It gives up, and closes the connection. |
| 486.401 | It repeats the DELETE on gateway 1, and gets 204. |
| 486.511 | It sends a PUT to gateway 1, and gets 200. |
| 499.2 | The cut ends. |
| about 512.1 | The catalog applies a delete of the key. |
| 543.431 | The last reading of the key gets 404. **The acknowledged PUT is gone.** |

A member's write-ahead log shows the PUT being applied, and later the delete, beside another client's write that ran from 511.93 to 512.11 s. Three reads that were sent to
gateway 0 within 21 ms before the DELETE were answered between 511.5 and 512.0 s, which fits the doubling waits of TCP's retransmission.
So the client's kernel most likely sent the DELETE again from the closed socket, 13 s after the cut had ended, and the gateway looked for a hang-up before the FIN had followed.
That last step is an inference, because no packets were captured.

As requests, the history is linearizable, since a write that timed out may take effect late. What broke is the stronger rule, that such a write never undoes a later call.
For a direct client, that is [promised only once its gateway has heard the hang-up](../abandoned-writes.md#what-remains), and [the guide says so](../../docs/guide/agent.md). The checker cannot know what a gateway has heard, so it reports the case, and the run stands as failed.
Nothing was changed for it.

Clients that retry gave up 69 writes to gateway 0 in these two cuts, and one of them undid a later call. That needed no paused gateway and no proxy.
The lab cannot show this, because its cuts leave clients connected. A pipeline that rewrites or deletes a key soon after a timeout should use an agent, which a gateway asks before each commit.
