Stands

# Which constants were chosen, and which were only picked

## The problem

A reader who meets `100 * time.Millisecond` cannot tell whether a day of measuring lies behind it, or a guess. So they do not know whether it is safe to
change. At f312874, 483 numeric constants of the product named no journal entry in their own comment.

## What was done

Each was looked up in this journal, and its declaration now says one of two things.

| the comment says | it means | constants |
| --- | --- | --- |
| "See journal/….md" | That entry gives the value, and the measurement or the reasoning that led to it. An entry does not always compare it with other values. | 97 |
| "a round number that was not measured" | No entry records a trial of any other value. It works in the tests and the benchmarks, and a better one may well exist. | 306 |

The others are fixed by S3, Lambda, etcd or a format, follow from another constant, or are local to a few lines. They are not ours to tune.

No reason was made up after the fact. Where the author left one, it is in the constant's comment, and it is reasoning and not a measurement.

The second sentence came to stand 275 times, and readers learnt to skip it. It has been removed, and CONTRIBUTING.md says once that a constant which names
no entry is a round number. Where a block's comment names an entry for some of its constants, the rest are round numbers.

## What bounds the round numbers

No clock decides an answer, so a timeout that is wrong costs time or refusals, and never a wrong answer. What limits these numbers is
[the promises](../docs/design/promises.md), and the checker fails if one of them is broken.

| if you change | it is bounded by |
| --- | --- |
| how soon a silent gateway, member or leader is noticed, or a pause between tries | a stall of 3 s under one node's fault, of which an election takes up to 1.2 s |
| a timeout on the way to the bucket or the log | a refusal within 10 s when the bucket is unreachable |
| how long members wait before they rejoin or rebuild | service within 20 s of a fault's end |
| a wait for memory or for a turn | no request goes 30 s without progress |
| a buffer, a queue, a batch or a cache | the memory limit of the gateway or the agent, and the 18 MiB of heap in an instance |

For the rest, such as the operator's commands and the pace of reports, we know of no bound.
