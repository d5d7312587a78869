Stands

# Where a slow bucket's bandwidth went

## The problem

In [the soak at 266d472c](runs/the-soak-at-266d472c.md), acknowledged writes got 69, 69 and 75 % of a bucket of 40 MB/s, where 70 are promised. The same fault alone, on a new cluster, gave 85 to 92 %.
So something took more as the store aged. A build whose object server counted its bytes by method and prefix showed what.

## The breakdown

Each column is one `backlog` of about 33 s, from `mayfly check --only '^backlog$' --duration 60s` with the soak's flags, on five cores of a busy machine. The link was never idle for over 1.5 %.

| share of the bandwidth, in % | `witnessed`, after `rewarm` | `witnessed`, with the first fix | `linked`, a minute old |
| --- | --- | --- | --- |
| acknowledged writes | 80 | 87 and 87 | 86 |
| conditional PUTs that were uploaded and then refused | up to 9.7 | the rest of the segments: 5 | 2, with writes that their clients gave up |
| the log and its copies, written | not counted | 0.8 | 1.4 |
| the same, read by witnesses and by the check | not counted | 4.9 and 4.2 | 3.1 |
| a checkpoint, written | not counted | 0.4 | 2.4 |
| the same, read by the check | not counted | 0 and 1.5 | 3.0 |
| all GETs together | 9.5 | 5.2 and 5.9 | 6.1 |

**Checkpoints grow.** `linked` wrote one every 22 s, with 5 MB of new tables in its first minute and 25 MB after five. Each is stored twice, and the next check reads both copies, since their ETags differ on the lab's server, as they do under KMS.
So by arithmetic a checkpoint of 25 MB takes 7.5 % of a backlog's bandwidth, and one of 40 MB takes 12 %. A backlog lasts for one and a half of them. The soak's came after about eleven minutes, and its logs are gone, so this is the likely cause in `linked` and not a proven one.
In `witnessed`, checkpoints had only 3 to 8 MB after seven minutes. There the next two are the likely causes.

**Slow readers of replaced objects.** Memory drops a deleted version a few seconds after its last read. Two of the checker's readers dawdle for 40 s over such versions, of 96 and 160 MiB, and then take from the bucket whatever their read-ahead lacks.
That took 0 to 5 % of a backlog, and can take 18 % by arithmetic. These are cold reads, which the promise excepts and the checker does not. They were left as they are.

**Lost races.** A conditional PUT is checked before its body is read. In a backlog it then waits for seconds, in which another write of a contested key usually wins.

## What changed

| change | its gain by itself | its cost |
| --- | --- | --- |
| In a backlog, a conditional PUT looks its key up again when a stripe gets its turn, and is refused before the upload | `witnessed`: 80 to 87 %, of which about 4 were fewer cold reads in those runs | one lookup for each such stripe |
| In a backlog, a checkpoint waits until 50,000 commands are to be replayed, as a large catalog's always does | up to the 2.4 % that one took in the first minute, and more with age. It was not timed alone | a small catalog's rebuild may then replay 50,000 commands in place of 20,000 |

A checkpoint that is under way when the backlog begins is finished. To abandon it would waste its bytes, and on a full link, where the sign of a backlog comes and goes, would do so again and again.

## Taken out again

For twenty minutes the check of the log also [spared a backlog its reads](trials/check-spares-a-backlog.patch), except once a minute. That saved up to the 3 % that it read of a checkpoint in the first minute, and more with age.
But a damaged part of a checkpoint could then be found a minute later than promise 28 says, and bandwidth is not worth that.

**Without it, at 2471860a,** `witnessed` with 500 clients gave 88 and 86 %. `linked`, at seed 657794411 and after the tour, gave 87 and 78 %, and passed with 301,981 operations and 198 faults.
The check's reads of checkpoints took 4 and 10 % of those two backlogs. So `linked` misses the aim of 80 % when a large checkpoint is written just before a backlog. If slow readers of replaced objects fall into the same one, it can still come near 70.

## Before and after

**The runs in the last column still had that change**, so they may be a few points too high.

All runs had five cores, which compilers and tests often shared. *After the tour* is a build of the checker that plays `backlog` before the other long faults.

| cluster | before, in % | after |
| --- | --- | --- |
| `witnessed`, 250 clients, alone | 89, 87 | |
| `witnessed`, 500 clients, alone or after `rewarm` | 80 | 89, 82, 81, 88 |
| `witnessed`, 250 clients, seed 268374814, after the tour | | 86, 83. It passed, with 280,892 operations and 297 faults |
| `linked`, alone or after `long-gateway-cut` | 92, 85, 85 | |
| `linked`, seed 657794411, after the tour | | 89. It passed, with 283,684 operations and 197 faults |
| `linked`, seed 666234912, the checker's own order for 8 minutes | | It passed, with 345,601 operations and 200 faults, and did not reach a backlog |
| `direct`, at half its load, after `long-instances-pause` | | 89 |

No run on five cores reproduced the 69 %. The one run after the tour on the old build was interrupted, since it was too short to reach a backlog. In it, a linked Complete stalled for 3.33 s during `member-pause`, while a compiler shared the cores. That was not traced.
Three other short runs failed only for proving too little: two played no fault, and one repeated no call.

## Wrong guesses

- *Hedges, and reads that race the bucket against late instances.* They took under 1 %, but for one burst of 6 % while a compiler shared the cores. Nothing was changed for them.
- *The checker's last seconds are idle, while it waits for a linked write behind a locked key.* No such write took over 5 s outside a fault.
- *Witnesses are dear.* They only look for segments with HEADs. Their reads of entries take about 3 %.
