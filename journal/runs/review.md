Record

# Reading the code for what the tests missed

The log, catalog, collector, members, front end and data path were read by someone who had not written them, looking
for ways to break a promise. Each suspicion had to be proved by a failing test before anything was changed.

## Found

| bug | proof | fix |
| --- | --- | --- |
| **The live catalog and a rebuilt one could disagree.** The appender applied the command in its memory; a replay applies what the log decodes to, and the log rounds times to milliseconds. A delete conditional on `0001-01-01T00:00:00.000001Z` answered 412, and took effect in the next rebuild. | `TestARebuildJudgesACommandAsTheLiveCatalogDid` | A command is encoded and decoded before it is queued, which closes the whole class. One that cannot be decoded never reaches the log. |
| **A guest could read a later, private version.** With `WRITE_ACP` on one version, it sent the headers of a `PUT ?acl`, held back the body until the owner had overwritten the key, and its grant landed on the new version. | `TestAGuestsACLCannotLandOnALaterVersion` | `SetObject` carries a condition, and a guest's names the version that let it in. Reading the body first would only have narrowed the race. This changed format 1, before any release. |
| **An instance fault could get writes refused.** A stripe kept its room in admission until its copy into memory ended, which with no instance answering takes seconds. Scheduler paused, 150 writers, two 10 MB objects each: 21 of 300 got SlowDown; none after the fix. With 100 writers of one object it did not show. | `TestNoWriteIsRefusedForWantOfInstances` | The copy is optional, so it must not cost another writer its turn. |
| **Stalled readers could block every read.** A stream gave up its read-ahead only between writes to its client, so one that never returned kept it. After 62 such readers of a 1.5 GB object the next waited 20 s and got 503. After the fix, beside 80 of them, a 10 MB read took 0.2 s. | `TestStalledReadersGiveUpTheirReadAheadToOthers` | A blocked write sheds all but its current piece when room is short. Shedding always would make slow readers fetch each stripe several times. |
| **Stalled senders could block every write.** Each held a whole stripe of admission's memory. Beside 50 that stopped 100 KB into a 10 MB PUT, another write got SlowDown; now it takes 0.2 s. | `TestSendersThatStopKeepNobodyWaiting` | A sender that pauses keeps only the pieces that it has begun (9131e6a). |
| **A bad upload that half-closed its connection got 503**, which asks for a retry, and not its real error. | the original test of bad uploads; see [test-changes.md](../test-changes.md) | The body is judged even when the hang-up has cancelled its upload. |
| **`mayfly up` printed the secret key**, and so put it in `logs/up.log`. The test for secrets looked only at nodes' logs. | `TestEverythingOverTLS`, now over every log | The keys go to `DIR/env.sh`. |

The runs on a cluster used `--profile=brief` and a gateway of 2 GB, once each, on a busy machine.

## Looked for, and not found

- A lost or doubled commit from pipelined entries that land late, lose their reply, or win a truncated number.
- A rebuild that believes a 404 or a forgery behind a newer checkpoint; an old epoch that still answers.
- A segment deleted under a version, a copy, an open upload, a commit in flight or a pinned read.
- A buffer recycled while a socket or an upload still reads it.
- A way to alter a signed request, or to reach another user's data through a copy, an upload or a cached bucket.

This is an argument from reading, and no proof. The pool's placement and recovery were not read.

## Known, and left

- A stalled reader still holds one piece, of 0.7 to 2.6 MB, until it is dropped after 30 s. By arithmetic, some 900 of
  them fill a 2 GB gateway's room for reads.
- Slow senders are limited by memory, not bandwidth. In admission's model, with 40 MB objects sent at about 2 MB/s to one
  2 GB gateway, none of 30 was refused, 3 to 8 of 60, and 38 to 46 of 100.
- A write that its client gave up on may still take effect later, even after a later delete of that key, as on S3.
