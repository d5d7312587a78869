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

## After the fixes

A second tester made these runs, on six cores that the project's whole test suite shared at times. *Load* is as above. No run was repeated on the same product, and none is left out.
**No run lost data.** Apart from note 6, the only wrong answer was [a known one](bug-linked-unmodified-since.md), which is n below.

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14 | 557080d | `110 --hold 35 --only gateway-pause\|agent-pause\|bucket-cut` | 482639003 | 4,296 | 10 | 99 | **o (69 crashes)**, p (1); note 4 |
| 15 | 557080d | `200` | 195367207 | | | | void: stopped by hand after 57 crashes of o |
| 16 | 90120a9, with o mended by hand | `200` | 984379167 | 17,020 | 40 | 116 | q (3); note 5. Only a lead, since the build was not the project's |
| 17 | 187a9c1 | as run 14 | 125832930 | 7,646 | 10 | 42 | n (3), r (1, and 2 of P87) |
| 18 | 836bb6b | `200` | 37325523 | 10,802 | 33 | 11 | none |
| 19 | 836bb6b | `120 --versitygw -- --https --gateway-cache 0` | 621726893 | 15,743 | 30 | 17 | n (2) |
| 20 | 8bc2ac9 | `200` | 770241769 | 16,947 | 35 | 27 | n (3), r (4), and one linked P3; note 6 |
| 21 | 8bc2ac9 | as run 19 | 771742666 | 23,372 | 25 | 30 | n (3) |

Runs 20 and 21 are on the final product. From run 16 on, no promise was broken in an own bucket. There was no time to repeat an upgrade from ced245f, or a run with `--tls`.

| | promise | what was seen | |
| --- | --- | --- | --- |
| n | P4 | A linked read with `If-Unmodified-Since` got another version. In every case both versions had the same second. | [fixed later](bug-linked-unmodified-since.md) |
| o | P34 | A write of a locked linked key made its gateway panic, and the client's retries reached the others. | new, and [fixed](bug-locked-key-crashes-gateways.md) in 187a9c1 |
| p | P28 | With the bucket cut off, a copy from an own bucket to a linked one got its 503 after 18 s. At ced245f that took 8 s. | new, and [fixed](bug-copy-is-refused-late.md) in 6c4d01d |
| q | P25 | Changes of contested linked keys stalled for 3.0 to 3.4 s while a member was stopped. | not explained; it may be the load |
| r | P24, P35 | A paused agent held up others' changes of its linked keys for 10 s. The judge has no limit for that stall. It saw only that a 412 or 404 then came in the body of a 200, which boto3 shows as a 500. In run 20 a gateway without the bucket held them up for 6.9 s. | new, and [fixed later](bug-faulty-node-holds-linked-keys.md) |

4. The judge also reported hundreds of failed requests, 71 missing or false lines of the access log, and two broken linked downloads. They were put down to the crashes, and not examined one by one.
5. One part also failed inside its client after 2 ms, just as the upload's other part had used up its retries. That is probably boto3's own cancellation.
6. That P3 is the judge's mistake. A copy got 503 as its gateway was killed, and took effect within the second of that attempt, which P7 allows. The judge lets a failed copy write only what its source was seen to hold within 30 s,
   and this source was written once, and last seen 197 s before. With that limit lifted for such sources, the line goes and the others stay. The change is not in `judge.py`, since nobody else has checked it.

Since run 14 the judge has [narrower excuses for a locked key](test-changes.md#the-allowances-for-a-linked-keys-lock-were-too-wide). This tester read that change, and found that it only takes excuses away.
It still excused 221 to 624 linked changes in each of runs 16 to 20, since all clients fight over four keys. **The linked bucket therefore gets fewer writes than it used to, and a clean run proves less about it.**

### The store's own checker

Each command is `mayfly check --seed SEED --clients 32 --rate 200 --up=--agents=3` and these flags. *Load* is the highest during the run. **None of them passed**, though none found a wrong answer.

| commit | seed | flags | operations | faults | load | result |
| --- | --- | --- | --- | --- | --- | --- |
| 187a9c1 | 603867662 | `--retries --linked --expiring-keys --parts --chores --up=--tls --up=--https` | 118,662 | 184 | 163 | **failed**: 15 writes were refused; see below |
| 187a9c1 | 9718 | `--slow-clients 1000 --time-scale 1` | 34,310 | 12 | 107 | **failed**: 24 stalls of up to 4.79 s, and only 462 of one crowd became slow. No bystander's request failed |
| aef8a50 | 41018 | [those of 10048](fourth-round-check.md#a-backlog-beside-a-linked-bucket) | 126,416 | 7 | 95 | **failed**: three stalls of up to 8.82 s. 93 % of a slow bucket became acknowledged writes |
| 5574003 | 10048 | the same | 116,769 | 7 | 62 | **failed**: one stall of 6.15 s, and one late refusal. 91 % of a slow bucket |
| 8bc2ac9 | 364696619 | as in the first row | | | | void: its processes were stopped by hand after some seconds, to free the cores for run 20. The checker called that a failure |

- **The 15 refusals were meant.** In four the key expired while the write was under way, and eleven were copies in parts onto their own key that another change had overtaken.
  The checker now accepts exactly those (865422d), and passes the saved history. No whole run with these flags has been made since.
- **9718** [last passed](third-round-check.md) with eight cores to itself. Whether the store or the busy machine made it fail now is not known.
- **41018 and 10048** used to miss the 70 %, and no longer do. The checker's [window has changed too](test-changes.md#the-window-of-a-backlog), so the figures cannot be compared directly. Their stalls are r, with a gateway that is cut off from the bucket in place of the agent.
- **The late refusal (P28) is open, and has no test.** A linked DELETE began 0.24 s before the bucket was cut off for 11 s. It was not refused, and succeeded after 12.1 s. It was seen once, and its cause was not found.
  A guess is that each step of a linked change has a limit of its own, and their sum has none.

## The reproductions of the known bugs

At 8bc2ac9, one run of all 170 reproductions of the bugs that were known at ced245f gave 167 that hold. One shows [the tail of a hot object](bug-hot-tail-stays-in-the-bucket.md), which is open.
The other two [no longer fit](test-changes.md#two-reproductions-from-the-list-of-bugs-that-no-longer-fit).
