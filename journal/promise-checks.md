# Checks against the list of promises

The numbers are those of [the list](../docs/testing/promise-list.md), and the runs are [the recorder's](../test/recorder/README.md), by a tester who wrote none of the store.
Every node was a process of its own. Seeds were drawn afresh. No run was repeated, and none is left out.

## While the first fixes were landing

A run's clients and nodes shared five cores of a busy machine. *Load* is that machine's load average at the run's end, on 32 cores.
Each command is `record.py OUT SEED` with these arguments. *Commit* is the store's; at ced245f the lab already had `--md5-etags` and `--versitygw`.

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ced245f | `30 --gentle --versitygw --clients 14` | 434549354 | 7,087 | 12 | 20 | a (7) |
| 2 | ced245f | `200` | 51672822 | 30,336 | 37 | 34 | b (6), c (114), d (9), e (246), f (48), g (2), h (8) |
| 3 | ced245f | `150 --versitygw --skip lost-entry\|relay -- --gateway-cache 0` | 579335239 | 28,388 | 26 | 62 | **i (3 objects)**, a (33), b (7), c (94), d (9), e (97), f (13), g (2), h (4); note 2 |
| 4 | 9a65f73 | `150 --gentle -- --tls --https --gateway-cache 8MiB --profile rough --gateway-flag=--memory-limit=300MB --gateway-flag=--stripe=3+1` | 887854428 | 25,625 | 28 | 21 | h (18) |
| 5 | 9a65f73 | `150 --versitygw --gentle -- --gateway-cache 0` | 488307663 | 33,633 | 29 | 33 | a (56), h (8); note 2 |
| 6 | ced245f, read back by 9a65f73 | `60 --gentle --upgrade-from …` | 937446834 | 12,273 | 15 | 26 | **j (1)**, h (1), both before the upgrade, which lost nothing |
| 7 | 04e92ce | `120 --versitygw --skip lost-entry -- --https --gateway-cache 0` | 340654310 | 24,745 | 21 | 53 | a (42), b (10), e (252), f (42), k (1), m (1); note 2 |
| 8 | 7a98556 | `200` | 1005952596 | 30,840 | 38 | 44 | b (16), d (1), e (290), f (45), h (3), l (221); note 3 |
| 9 | ac46084 | `170 --gentle --hold 4 --only member\|majority\|wild\|mild\|bucket-flaky\|bucket-kill\|bucket-pause` | 684127147 | 24,239 | 40 | 26 | k (2) |
| 10 | 888f1a2 | `200` | 647330556 | 33,203 | 31 | 64 | **j (3)**, b (2), l (241), all in the linked bucket |
| 11 | c7746db | `130 --versitygw --skip majority\|lost-entry\|wild -- --https --gateway-cache 0` | 568396164 | 27,795 | 22 | 58 | b (2), in the linked bucket |
| 12 | c4d3f92 | `120 --hold 5 --only relay\|gateway-\|bucket-(cut\|pause\|flaky)\|agent-pause\|member$` | 932461403 | 8,942 | 22 | 37 | l (37), and one linked P3 that follows from b; note 3 |
| 13 | bd09739 | `75 --hold 3 --skip majority\|lost-entry\|wild` | 1024907654 | 6,937 | 22 | 49 | l (25) |

Every run broke some promise. From run 10 on, none did so in an own bucket. At bd09739, k and l still showed in their own reproductions, and a no longer did.
From run 11 on, 44, 273 and 118 linked changes were held up as P101 allows. Their clients waited, which probably explains the fewer calls of the last two runs.

| | promise | what was seen | |
| --- | --- | --- | --- |
| a | P19, P115 | A linked PUT of some MB that versitygw refuses early gets 503 in place of its 412, with no fault. The connection is reset before the answer is read. | new |
| b | P11 | A copy in parts onto its own key undid a write or a delete. | known |
| c | P13 | A repeated Complete that named other parts got 200. | known |
| d | P3, P51 | A linked read by date got 304 for a replaced object. | known |
| e | P4 | A read with `If-Unmodified-Since` got a later version. | known |
| f | P9 | A delete by date took a later version. | known |
| g | P33 | After a refused empty PUT, boto3's next PUT hung for 60 s. | known |
| h | P52 | An overwrite broke off a linked download. | known |
| i | P1, P2, P50, P92 | Acknowledged objects on versitygw could not be read, one of them still after the rebuild, while `fsck` passed. A gateway's log has an early end of a segment, as when a hedged PUT's cancelled copy is stored. The disk was not kept, so the cause is inferred. No run met it once PUTs carried a checksum. | known |
| j | P6 | A linked write that had failed landed when its gateway got the bucket back, and undid a later one. | known |
| k | P55, P58 | A copy from a linked object under 2 s old gets 400 IncompleteBody, or 500, if the bucket's answer breaks off. | new, and came with c7a2ef8 |
| l | P4 | A linked read of an object under 2 s old is passed on, and then nobody judges `If-Unmodified-Since` if the bucket does not. The lab's does not. The count includes some of e. | new, and came with c7a2ef8 |
| m | P21 | A linked copy got 503 because one dial to the bucket timed out after 2 s, while another gateway was dead. | not explained |

1. Where b and f occurred, the judge also reported P3 and P6. Those reports vanish with `--as-plain`, so they follow from b and f.
2. One listing broke P14 in each of these runs. Two showed a temporary file of versitygw's, and the third, with a wrong size, came from that server directly. They are not Mayfly's, and the judge still reports them.
3. The judge also reported P87, and in run 12 P58, wrongly: boto3 shows a 503 in the body of a long copy or Complete as a 500, and the log had the 503.
   For such an answer after 10 s it now demands that line. Nobody else has checked that change yet.

**The judge can fail.** Each of the six kinds of `--plant` was caught in the record of run 4.

**What these runs looked at:** P1 to P7, P9 to P14, P16 to P19, P21 to P28, P30, P32 to P35, P37, P41, P46, P49 to P53, P55, P58, P60, P85, P87, P92, P102, P104 and P105, some only in part.
Apart from the tables above they saw no breach, which proves no more than that. They did not look at the other promises, which are mostly about access, memory and the operator's tools.
No fault lasted over 15 s. Nor did they cut a client's packets, flip bits on the way to the bucket, or skew a clock beside a lifecycle rule.
