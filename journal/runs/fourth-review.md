Record

# A review of blocks and turns

The reviewer wrote none of the code. Each defect was shown by a failing test before it was mended. All runs were on eight cores of a shared machine, and each was made once.

## What was read

The agent's downloads, blocks, window, buffers and pool; plans, tickets and the allowance for crowds in the S3 server; `pace` and all its callers; `nonblock`, `md5lanes` and `turns`;
the changes to `admission` and to the receiving of stripes; and [the changes to their tests](../test-changes.md#a-ninth-review-of-blocks-and-turns).

## What was found

| defect | how it was shown | the fix |
| --- | --- | --- |
| **A download could hang for as long as the links stayed full.** A block that had waited 2 s for its turn was asked of another gateway, whose headers won the race. It then waited at the back of that queue, and so on. Large downloads have up to 2 s of slack. | `agent`: `ABlockKeepsItsPlaceInAQueueThatOutlastsTheHedge` got no byte in 20 s. | Only a byte of the body wins. |
| **A flood of uploads could stop all of a gateway's fetches.** Uploads are counted against the link without waiting for a turn, and a real link carries more than it is paced to. | `pace`: `BytesThatTakeNoTurnsCannotStarveThoseThatDo` | They are counted up to half of the link. |
| A backlog of overdue reads held up every write, and every later read, until all of it had gone. | `pace`: `ABacklogThatIsLongOverdueLetsANewcomerPass` waited 9 s. | Lateness counts up to 500 ms. Beside 60 readers on a gateway of 2 Gbit/s, the slowest PUT fell from 4.6 to 3.1 s. |
| With HTTPS, an agent held 795 connections once it kept a third of its memory for reading ahead, so 1,000 slow clients shut out everybody else. | A crowd of 1,000 through an agent. `agent`: `TheDefaultMemoryHoldsAThousandSlowClients…` | It keeps a fifth with HTTPS. What that costs one fast download was not measured. |
| **The checker could not see a block that resumed at the wrong offset.** On loopback a block takes milliseconds, and sockets hold all of one. | With that bug planted for planned blocks alone, `--only ^gateway- --transfers --up=--agents=2` passed. | `--stream`, with gateways paced to 2 Gbit/s, catches it in `--only gateway-kill`. |

With 1,000 slow and stalled clients of objects of 100 MB, an agent peaked at 243 MB with HTTPS and 209 MB without. It had 104 descriptors left afterwards.
The tests of `md5lanes` and `payload` pass with AVX-512 switched off, and the product builds for arm64, where it was not run. Reading found no wrong or misplaced byte.

## What was mended afterwards

**On slow links, small writes stalled for over 3 s.** This run failed, with four small PUTs that stalled for 3.5 to 5.0 s. They ended with the last of three uploads
of 512 MiB in all, over two links of 2 Gbit/s:

    mayfly check --seed=1 --only '^gateway-(kill|pause|cut)$' --duration=30s --stream --clients=16 --rate=100 --up=--agents=2 --up=--gateway-flag=--network-gbit=2

Giving small writes less slack was not enough, and the run failed again at 4.0 s. A long upload took in stripe after stripe while the earlier ones still waited for the link,
and each of them held a turn at the bucket that a small write needed. Now a write takes in more only once its earlier stripes are on their way (`d1b8b71`). The same run then passed, with a longest stall of 0.97 s.

## What was not mended

- **A run with 1,000 clients that stop reading, through an agent, failed with a stall of 3.9 s.** A second cluster was running on the same eight cores. Alone on them, the longest stall was 2.74 s,
  against 2.77 s at 662a557, so there is little to spare. Instances and the bucket sent 24.0 GB against 17.6 GB, probably because dropped blocks are fetched again.
- In the quick tour, the faults of a gateway follow each other so closely that an agent may still be avoiding it. Run each alone to test agents.

These come from reading alone:

- Each block is a new read to its gateway. If every gateway refused reads for 5 s, because its line for memory is 8 s long, a download would break in mid-body. Two overloads of 15 and 22 s of the links' time did not bring that about.
- The agent's 1.4 s count only the waits for its client. While a gateway stalls a download, the blocks behind are kept that much longer, which can pass 2 s. No other request can read them.
- A ticket of over 64 KiB, which takes an object of about a thousand parts, passes through the gateway's scratch disk for every block.
- A gateway waits 200 ms for a piece that another has promised, which is less than the piece's slack may be. On a full link it then fetches the piece again.

## A second reading, of the round's last changes

Another reviewer, who also wrote none of the code, read these and found nothing that loses data, gives a wrong answer, hangs or leaks. No code was changed.

| what was read | what was checked |
| --- | --- |
| Assignments and conditions given their own lines (`8599bef`), every hunk | No later line reads what an earlier line of the same split has just set. No statement has left a branch that guarded it. |
| The shared map (`76c1411`), and the opening of `fsck` and `salvage` (`803eeea`) | The map forgets at the same moments. The bucket is still matched with the catalog first, and the new constants equal the old defaults. |
| The removals (`d1b8b71..2279c95`) | The appender applies one run of entries at a time, from the head that the last run reached, and every batch is still guarded by that head. The watch fed only guesses, on which no answer rests. |
| A long write's wait at the link (`d1b8b71`), and small writes' slack (`e2178c5`) | The wait takes no memory and no turn for the next stripe, and ends if the write is cancelled. Newcomers can pass it for 1.3 s at most. Earlier stripes finish without it. |
| The agent's pacing (`ab03585`, `73a619d`) | The wait comes before the read's deadline is set, so it is not mistaken for a quiet gateway. It ends when the block is dropped. |
| The shorter wait for inventories (`02db01d`) | A lookup that runs out of time still fails, and does not call the stripe absent. |

These come from reading alone, and were left. The first and the last two [have since been mended](four-failed-runs.md):

- **No test reaches the agent's pacing**, because connections on loopback skip it. With pacing forced on at 4 Gbit/s and at least 400 ms of slack, the agent's tests passed once under the race detector.
- The agent charges its link for a whole buffer before each read, so short reads count for more than they take.
- A long write's wait at the link is not counted in the 27 s for which admission lets a client see no progress. With a slow bucket and a full link at once, a refusal could come after the 30 s that the package promises.
- While it waits there, a write keeps the turns that it has reserved. If the bucket is strained too, the same client's newer writes may wait behind them.
