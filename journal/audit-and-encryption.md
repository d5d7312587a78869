Stands

# What can an auditor be told, truthfully?

**The problem.** A genomics team that tried Mayfly had no record of who read what, and no cost for each user. Nextflow sends `x-amz-server-side-encryption` with every upload once
encryption is set, and Mayfly answered 501. [The guide](../docs/guide/audit.md) says what there is now. The options below were reasoned about, and only the chosen ones were built.

## Encryption

| option | why not, or why |
| --- | --- |
| read the bucket's setting, and repeat it for every object | It is false for objects written before the setting changed, and needs a further right. |
| pass on whatever the writer asks for | A user could then put segments under any key that Mayfly's role may use, or weaken the operator's default. |
| only check the bucket's answer to each segment | A hedged PUT can land twice, and the second could meet a changed default. |
| **accept the bucket's default, ask for it by name with each segment, check each answer, and record it with the object** | Chosen. The record is among the object's headers, so no format changed. |

Two places needed more than that. A tiny object's bytes travel in the log, which another process writes, and are written again into every later checkpoint, under whatever default
holds then. So an encrypted one gets a segment. And a part is announced while its segments are on their way, so one whose writer was refused could still be found whole and confirmed.
The look for its segments therefore checks their encryption too. A listing of parts may still show it, but it cannot be completed. With that check taken out, `TestWhatAnAuditorSees` fails.

The stand-in reports no encryption unless it is told to pretend. Real S3 reports AES256, but a lab that did so by default would have Mayfly claim what is not there.
The minute for which a gateway remembers the default was not measured. It saves a trip to the bucket for each write, and decides no claim.

## The log

A log that requests wait for would let a disk stop the store, and a log in the bucket would add a format and a collector. So lines are dropped, counted and admitted.
Making a line and counting its user takes 3 µs (`BenchmarkAdd`, one run on a busy machine). The 8 MiB that may wait are some 20,000 lines, and like the tenth of a second between writes
were chosen without measuring. Rotation is lumberjack's, which etcd had already brought in.

A running gateway was given a pipe that nobody read as its log, and then 10,000 refused requests with keys of 1,000 bytes. All were answered, the slowest in 16 ms. The metric counted 3,096
lost lines. Once the pipe was read, `mayfly usage` found 6,904 requests and the admission of 3,096.

An agent signs for blocks with its own key, and a ticket named only ids. It now also carries the GET's user, bucket, key and request id, so that each block's line stands by itself.
An older gateway's tickets are therefore refused, and a download that spans such an upgrade may have to start again.

## Dollars

Instances and fetches are shared between readers, so their real cost cannot be split by request without a new mechanism on the read path. The estimate is bytes at the measured peak's rates.
Sums that are kept in gateways would end with each one that is scaled away, so the auditor's report is made from the logs. The open `/metrics` promises to name no user, so these have a path of their own.

## What failed

The first draft of `TestWhatAnAuditorSees` ran `mayfly stat` after it had deleted the bucket's only object, and `stat` rightly failed. It now runs before the delete.
