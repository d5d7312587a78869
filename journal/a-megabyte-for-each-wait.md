Stands

# A connection may send a megabyte for each wait in line

## The problem

In the flood of large reads of `make full-cores`, 1,500 clients read 10 MB from a gateway on one core. The median took about 1 s, but the slowest took 3.1 to 4.6 s, where 3 are allowed. [An earlier entry](writes-wait-in-agents.md#a-gateway-on-one-core) had not traced that.

The gateway's log of slow reads put their time in *sending*, and a dump of its goroutines had all 59 senders in the line for the core. That line gave each write one turn, whatever its size, so a round of whole pieces took about 50 ms. Three kinds of stream need many rounds for a piece:

- One that finds no room for a direct write copies 64 KiB at a time, which is forty rounds.
- A new stream books the link in growing steps, which is seven.
- A client whose window is narrow cuts each write short. That one is inferred.

## The options

These ran on a busy machine, with the gateway on one core and the rest on five.

| | the slowest read of each run, s |
| --- | --- |
| as it was | 4.0; 3.7; 4.3; 3.6; 3.1 |
| [a stream that copies asks for a direct write before each block](trials/direct-writes-at-each-block.patch) | 1.6; 3.4; 3.1; 2.7; 4.1 |
| and shorter steps go first, by 20 ns for each byte | 2.1; 3.2 |
| or instead a write that was cut short goes to the front | 2.3; 1.9; 3.0; 2.5 |
| **alone: a connection's steps go to the front until it has sent 1 MiB since it last stood in line** | 2.1; 2.5; 2.2; 2.1; 2.4 |

The last is one rule for all three kinds. It holds only for connections that serve a user, and within that user's share, so agents, instances and the bucket's connections are as they were. No other size was tried.

On a machine of its own, with four cases of the test side by side and nothing withheld, the two builds ran in turn. Before, one run of nine passed, and the slowest reads took 2.5 to 4.6 s. After, all nine passed, with 1.7 to 2.8 s.
The reads that were served in the 4 s vary too much to compare: 345 to 770 before, with a median of 523, and 248 to 872 after, with one of 425.

**A wrong guess** was that the copies were the whole cause.

## What it costs

Nothing that shows. Sixty readers of 16 MiB read from the cache of a gateway on one core, in turn with both builds, with at most 2 % withheld. Straight at the gateway they got 3.7, 3.2 and 3.4 GB/s before, and 3.5, 3.7 and 4.0 after.
Through an agent they got 5.0 and 4.5 before, and 4.1 and 4.6 after. The peak was not run with this change.
