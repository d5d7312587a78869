Replaced by [young-generation](young-generation.md)

# The writer's agent as a source

**It was built, lost, and was taken out.** The commit "Try the writer's agent as a block's first source" has it.

## The idea

An agent keeps a part's bytes anyway, to [repeat the write](repeated-writes.md). If readers got the part from there, no instance would wake, and no gateway's link would carry it.
A model of the peak gave that $74 an hour against 96, and a small median of 18 ms against 41. But the model's rival had no [young generation](young-generation.md), which has since taken most of that gain.

## What was built

The agent adds an offer to a part of 1 to 8 MiB. The gateway hashes the bytes that it stores, and after the commit it refers the part's readers to the writer, [as to any source](relays.md). The writer serves one at a time, and they pass it on.
Its copy is an idle extent of the table, so any download or upload takes its room. Bodies in signed chunks, and ranges that cut a part, still came from the home.

## Measured

`make peak SLOW=16 PEAK='--share 0.083 --gateways 5 --machines 17 --old 0 --storm 0 --warmup 0s --duration 6s --reads 0 --seed 303'`, on four cores of a busy host, with the gateways held to one of them.
Every file was fresh, which is the best case for it. **Each column is one run**, of 147 small reads, 38 medium ones and 34 small uploads. It was not played at a fifth of the peak.

| | without | kept for 1.8 s | kept while there is room |
| --- | --- | --- | --- |
| small reads: mean, p99, in ms | 17.9, 39 | 16.7, 38 | 15.1, 41 |
| medium reads | 96, 232 | 101, 268 | 107, 288 |
| small uploads | 276, 314 | 284, 343 | 290, 356 |
| GB that gateways sent to agents, of 14.5 | 12.7 | 6.8 | 5.5 |
| GB that instances sent | 5.0 | 3.9 | 3.1 |
| dollars an hour saved at the whole peak | | 4 | 6 |
| core-seconds a GB: gateways, agents | 1.9, 1.2 | 1.8, 1.6 | 1.9, 1.8 |

Other runs of one build differed by up to 0.4 in the agents' figure, so the last row is weak by itself. By arithmetic, two fifths more of the bytes are relayed, at about one core-second a GB.

## Why it lost

- **A file has one writer and many homes.** Readers who are not in step all draw on that one link. Frames were late 17 and 56 times, and never without it.
- **The tail is not its business.** With 1.8 s, the four slowest small blocks were all ends of ranges that came from instances.
- **Gateways save no processor time**, since they hash everything that is written, read or not.
- **There is no good time for which to keep a part.** While it is young, its home has it too. After that, `--gateway-cache 0` promises that reads are the instances' work, so the dollars above are not to be had.
  With a cache of 7 GB in each gateway, the homes keep 28 s of the peak's writes, and 400 agents' tables would keep 35 s (arithmetic). Real readers often come later than either, when the writer's machine may be gone. `evict` would also have to reach every agent.

It does halve what gateways send for fresh files, and these runs had links to spare. Try it again where those links are the bill, and most files are read within seconds.
