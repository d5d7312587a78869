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
That fault replaces the object directly in its bucket, and kills every instance. Five other slow readers of that version finished.
The broken one's ResumeRead ended as `BrokenBody` after 92 MB, under a second after the overwrite, and the agent's next try got 410 `ObjectChanged`. So that gateway had not secured the rest of the old version for this reader.
The fault kills no gateway, so this is not [the known issue](../bugs/linked-overwrite-breaks-download.md). [Two holes that end in this way](../bugs/linked-overwrite-is-hidden-by-a-later-failure.md) have since been found and closed.
