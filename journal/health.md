Stands

# How does an operator learn what the store hides from its clients?

A read that cannot use memory uses the bucket, and a catalog with one member dead still answers. That is the design, and it also hid the
mistakes of a first day. We made each of them on a running cluster at `f312874`, wrote and read a few objects, and looked.

| mistake | `status` and the gateways' logs then | now |
| --- | --- | --- |
| link port blocked | "ready", 0 % from memory, nothing logged | `link-blocked`, with the address |
| function exits at once | the same | `functions-broken`, with the platform's message |
| functions missing | a warning in `status` with no cause, nothing logged | `functions-missing` |
| one catalog member dead | nothing | `member-down`, with the address |
| the bucket cut as well | mended already: "no bucket" in `status`, and logged. Still no word of the member | both, the bucket first |
| catalog full, and writes answered 507 | "ready", and no warning logged | `catalog-nearly-full`, then `catalog-full` |
| versioned bucket (versitygw), 10 MB written and deleted | `fsck`: "Leaked 0 B" | `bucket-versioned`; `fsck`: "Old versions 5, 10 MB" |
| six instances killed | 6 wrong copies | none; 30 killed under load also gave none |

The dashboard, `status` and the alert rules each had their own idea of health. Now [one pure function](../internal/admin/health/health.go) has it.
The rules that watch a rate over minutes, such as a storm or a backlog, stay in Prometheus, which has the history for them. So do a few older
rules on plain gauges, which read the same observations.

## Choices

**Each gateway judges what it sees, and the survey only merges.** Judging the merged reports would have needed every gateway to survey all the others
every second, for the sake of its own log and metrics. It would also fail just when gateways cannot reach each other.

**The functions are watched, not probed.** An idle store must cost nothing, so no call is made for the sake of health. The hub keeps a streak for each way
in which a call fails, and a success ends it. That costs a lock for each invocation, and nothing for each chunk. We did not use the share of reads from
memory, because a full fleet and a cold start lower it too, and it names no cause.

**Versioning is read from the answer to a PUT**, which carries a version id. That needs no request and no new right. Only `fsck` asks for the setting and lists versions.

**A successor is told from a duplicate afterwards.** At the first wrong landing the two look alike. So the copy is counted only when the real instance answers again.
The alert for zombies had subtracted three copies for each death, and no longer does.

**The charts' history is kept by the browser tab.** A history in the gateway would need that same survey every second, watched or not.

## Thresholds

These were reasoned, not tuned. A member is silent after 4 s, since an election stalls the catalog for up to 1.8 s and a probe waits 3 s. A streak counts
at three functions and one second, so that neither one bad instance nor one moment of a storm does. It is forgotten after a minute, because a gateway that owns no
shard may never call again. The catalog warns at 0.8 of the point where it refuses. A measurement is a problem at a half of an assumed rate, or at three times the
assumed wake-up, which is 39 ms against the bucket's 30 to 80.

## The doctor

The command writes, reads and deletes through S3 with a client's key. The gateway measures, because only it has sockets to instances. It uses the instances
that hold the trial's object. A function set aside for the purpose would have had to be provisioned, and would prove nothing about the others. Every gateway
reads from those instances past its cache, since one gateway's port may be blocked and another's not.

The freeze is 2 s, which keeps the command short, and so it would miss a timeout of minutes. Bandwidth is 8 MB from each of three instances, and the best counts.
A function is kept at its call limit for 1 s, which is less than the 1.5 s after which a gateway takes an instance for silent.

| | the stand-in is set to | idle, `aws` | 20 runs under load, `aws` | idle, `rough`, with TLS |
| --- | --- | --- | --- | --- |
| median wake-up | 13 ms | 15.4 | 9.0 to 22.6 | 25.5 |
| bandwidth | 75 MB/s | 77 | 77 | 77 |
| calls a second | 10 | 9.9 | 8.9 to 10.0 in 15 runs; in 5 the functions were busy | 8.0 |
| calls in a row | 10, or 1 in `rough` | 11 | not recorded | 1 |

The load was 150 MB/s of reads and 10 MB/s of writes on 120 instances, on a machine busy with other work. The gateways' p99 over five seconds was read just after each run,
and again after a pause of seven. Its median was 32 ms both ways, and its worst 41 ms after a run and 40 after a pause. None of 4,350 reads and 290 writes failed, no instance was lost,
and no run reported a problem. It has not been tried at the peak, nor on AWS.

## What went wrong on the way

- Every ordinary start logged a critical problem for its first second. A gateway now has 3 s to become ready.
- With no instances to measure, the trial ended before the gateway's next verdict, and missed the versioning that its own write had revealed. It now waits for one.
- When missing functions were replaced by broken ones, "missing" stayed for a minute, because only a success ended a streak. Now a function that ran and died also shows that it exists.
- The call limit was tried on one function, and under load that one was busy in 8 runs of 20. Up to three are now tried.

## Not found

Functions without a reserved concurrency are not reported as a problem. The doctor then meets no call limit, but neither does it in the profile `brief`.
If only some of the functions are broken or cannot connect, the successes of the others end the streak. Missing functions are kept apart for that reason.

## One record of the bucket

Gateways, the leader's handover and the log's pacing each had a wrapper that counted how requests to the bucket fared. They now read one [`Evidence`](../internal/backing/evidence.go).
Their verdicts stay apart, since a gateway has seconds to decide and a leader half of one. The stall detector keeps its own times, which are for each server, and the watch of linked buckets concerns other buckets.

[Retries](../internal/backing/retry.go) share one schedule of pauses and one rule for lateness. The three loops that send them were not merged: one must wait for its losers to let go of their buffers, and the log's must not wait.
A second look left them so: one loop for all would need a switch for each difference, and the policy stands in one file already.
