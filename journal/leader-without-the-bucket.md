Stands

# A leader without the bucket

## The problem

Raft does not notice a leader that has lost only the bucket. At 662a557 such a leader sent its entries [through the other members](log-hedge.md#through-another-member),
and so commits went on. But appending is only one of its duties, and a review reproduced what became of the others:

- It wrote no marks. When the catalog and an entry were then lost, the rebuild took the loss for the end of the log, and a deleted key came back.
- It answered no challenge, so a second catalog was let in.
- If it was elected in a new epoch, the rebuild never began.
- A 403 ended its tries before any went through another member, so all writes stopped.

## The options

| option | verdict |
| --- | --- |
| send all the leader's requests through the others | Not built. Members would become proxies for the whole bucket, and a broken member would stay hidden. |
| a leader resigns after some time without the bucket | Not built. In an outage for all, the leadership would spin, and each election stalls the reads from memory. |
| every member tries the bucket several times a second, and tells the others | Not built. It would save about a third of a second, for requests that never stop, even when the store is idle. |
| **a leader in doubt has the others try the bucket, then tries it itself, and hands over only if it alone fails** | Chosen. It makes no request while all is well. [The package](../internal/metadata/member/handover/handover.go) gives the rule. |

The leader's own trial comes second on purpose. If both ran at once, an outage that ended between them would look like the leader's fault.

Challenges no longer wait for a handover, since every member now answers them. That is also how a follower finds that it has lost the bucket, and says so.
It takes three listings in 2 s, where there was one.

## What it costs

Commits wait for a handover once, where they were slower for as long as the fault lasted. These are the longest waits of a commit, simulated
(`go test ./internal/metadata/commitlog/simulation -v -run 'AFaultOfTheAppender|Winner'`). The old figures are from [the appender's entry](appender.md) and [the review of the tests](test-changes.md).

| | through the others | handing over |
| --- | --- | --- |
| the leader loses the bucket | 0.4 s | 1.1 s if it is cut off, and 1.3 s if its requests fail |
| the leader is cut from the other members, and its successor from the bucket | 1.4 s | 2.1 s |

Sending entries through other members has no gain left, and is removed, with its two calls between members. When 1 % of requests are slow, the p99 of a commit
was 93, 139, 138 and 135 ms at 5, 50, 150 and 1,000 commits a second. With every try sent by the leader it is 119, 126, 138 and 143 ms (`-run SlowRequest`).
The simulation gives every member the same bucket, so these differ only by its draws.

## On real processes

`mayfly check --rivals --seed=1` ran once at d813326, on 32 shared cores with a load average of 90 to 230. It cut the leader from the bucket for 7 s. The leader handed over once.
On the two healthy gateways none of 1,155 writes and 3,486 reads failed, and the longest stalls were 1.14 s and 0.19 s.

**That run failed all the same.** Nine PUTs stalled for 3.06 to 3.22 s, in the first seconds of traffic, while one gateway was cut from the others and no member had a fault.
There was no election or handover, and lookups stayed quick, but each commit took up to 1.4 s. The object server syncs every write, and several other clusters were running on the same disk.
[A review](runs/third-review.md#the-two-runs-that-were-left-failing) confirmed that, and found that each of the nine seems to have needed two commits.

## What is still possible

- A mark that was due just as the leader lost the bucket is written by its successor, about a second later. If the whole catalog and that entry are lost within that second, the loss is not noticed.
- A trial wrote under `probe/`, so a member that was refused only `log/` passed it. [That is fixed](bugs/leader-refused-only-the-log.md).
- A leader whose bucket is much slower than the others', but still answers some write every 0.4 s and within 2 s, keeps the leadership.

## A wrong guess

[The first design](appender.md#the-options) judged that a rule to tell this fault from a slow bucket was dearer than a detour that needs no rule. The detour covered only the one duty that was in view.
