Record

# The whole soak at 266d472c

**It failed, with three violations in 3.3 million operations.** None was a loss, a wrong answer or a stall.
This was one run of `make soak`, with its scratch folder in memory, on 32 cores that did next to nothing else. Under 0.1 % of them was withheld. It was started by a developer who had written some of that build.

| cluster | seed | operations | faults | violations |
| --- | --- | --- | --- | --- |
| `direct` | | 1,323,661 | 216 | none. Acknowledged writes got 75 % of a slow bucket's bandwidth |
| `witnessed` | 268374814 | 1,301,750 | 301 | they got 69 %, where 70 are promised |
| `linked` | 657794411 | 567,715 | 212 | 69 % too, and one download broke off |
| `crowd` | | 120,227 | 857 | none |

The download was of a linked object of 400 MiB, through an agent, in or after the fault `replaced-in-mid-stream`. It ended with an unexpected EOF after 11 s.
It has not been traced. It may be [the known issue](../bugs/linked-overwrite-breaks-download.md), or a regression from [the changes to linked reads](../one-trip-for-cold-reads.md).
