Record

# Checks against the list of promises

The numbers are those of [the list](promise-list.md), and the runs are [the recorder's](../../test/recorder/README.md), by a tester who wrote none of the store.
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
   For such an answer after 10 s it now demands that line. [A second reader agreed](../test-changes.md#a-second-reading-of-all-changes-since-20a6b0f).

**The judge can fail.** Each of the six kinds of `--plant` was caught in the record of run 4.

**What these runs looked at:** P1 to P7, P9 to P14, P16 to P19, P21 to P28, P30, P32 to P35, P37, P41, P46, P49 to P53, P55, P58, P60, P85, P87, P92, P102, P104 and P105, some only in part.
Apart from the tables above they saw no breach, which proves no more than that. They did not look at the other promises, which are mostly about access, memory and the operator's tools.
No fault lasted over 15 s. Nor did they cut a client's packets, flip bits on the way to the bucket, or skew a clock beside a lifecycle rule.

## After the fixes

A second tester made these runs, on six cores that the project's whole test suite shared at times. *Load* is as above. No run was repeated on the same product, and none is left out.
**No run lost data.** Apart from note 6, the only wrong answer was [a known one](../bugs/linked-unmodified-since.md), which is n below.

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
| n | P4 | A linked read with `If-Unmodified-Since` got another version. In every case both versions had the same second. | [fixed later](../bugs/linked-unmodified-since.md) |
| o | P34 | A write of a locked linked key made its gateway panic, and the client's retries reached the others. | new, and [fixed](../bugs/locked-key-crashes-gateways.md) in 187a9c1 |
| p | P28 | With the bucket cut off, a copy from an own bucket to a linked one got its 503 after 18 s. At ced245f that took 8 s. | new, and [fixed](../bugs/copy-is-refused-late.md) in 6c4d01d |
| q | P25 | Changes of contested linked keys stalled for 3.0 to 3.4 s while a member was stopped. | not explained; it may be the load |
| r | P24, P35 | A paused agent held up others' changes of its linked keys for 10 s. The judge has no limit for that stall. It saw only that a 412 or 404 then came in the body of a 200, which boto3 shows as a 500. In run 20 a gateway without the bucket held them up for 6.9 s. | new, and [fixed later](../bugs/faulty-node-holds-linked-keys.md) |

4. The judge also reported hundreds of failed requests, 71 missing or false lines of the access log, and two broken linked downloads. They were put down to the crashes, and not examined one by one.
5. One part also failed inside its client after 2 ms, just as the upload's other part had used up its retries. That is probably boto3's own cancellation.
6. That P3 is the judge's mistake. A copy got 503 as its gateway was killed, and took effect within the second of that attempt, which P7 allows. The judge lets a failed copy write only what its source was seen to hold within 30 s,
   and this source was written once, and last seen 197 s before. With that limit lifted for such sources, the line goes and the others stay. The change is not in `judge.py`, since nobody else has checked it.

Since run 14 the judge has [narrower excuses for a locked key](../test-changes.md#the-allowances-for-a-linked-keys-lock-were-too-wide). This tester read that change, and found that it only takes excuses away.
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
- **41018 and 10048** used to miss the 70 %, and no longer do. The checker's [window has changed too](../test-changes.md#the-window-of-a-backlog), so the figures cannot be compared directly. Their stalls are r, with a gateway that is cut off from the bucket in place of the agent.
- **The late refusal (P28) is open, and has no test.** A linked DELETE began 0.24 s before the bucket was cut off for 11 s. It was not refused, and succeeded after 12.1 s. It was seen once, and its cause was not found.
  A guess is that each step of a linked change has a limit of its own, and their sum has none.

## The reproductions of the known bugs

At 8bc2ac9, one run of all 170 reproductions of the bugs that were known at ced245f gave 167 that hold. One shows [the tail of a hot object](../bugs/hot-tail-stays-in-the-bucket.md), which is open.
The other two [no longer fit](../test-changes.md#two-reproductions-from-the-list-of-bugs-that-no-longer-fit).

## At 11bfd11, and while format 4 was landing

A third tester, who wrote none of the store, made these runs on six cores of a machine that was full throughout. The reproductions below shared those cores at times, so **no stall here is known to be the store's alone**.
No run of the recorder was repeated, none was void, and none is left out. All were judged by [the narrower judge](../test-changes.md#the-recorders-judge-was-reviewed-and-demands-more); a `*` marks what the earlier one, which also judged runs 22 to 26, did not report.
**No run lost data, and no answer from an own bucket was wrong.**

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 11bfd11 | `200` | 297498500 | 14,588 | 35 | 131 | n (4) |
| 23 | 11bfd11 | `120 --versitygw -- --https --gateway-cache 0` | 1064773299 | 9,839 | 30 | 79 | note 7 (2) |
| 24 | 11bfd11 | `120 --skip majority\|lost-entry\|wild -- --tls --profile rough` | 621260865 | 11,324 | 23 | 119 | n (1), s (9, and 7\*) |
| 25 | 11bfd11 | `110 --hold 35 --only gateway-pause\|agent-pause\|bucket-cut` | 1000707714 | 8,338 | 10 | 113 | n (2), s (1), t (3, and 4\*) |
| 26 | ced245f, read back by 11bfd11 | `40 --gentle --only gateway-kill\|member\|instances --upgrade-from …` | 362346040 | 7,978 | 13 | 150 | h (3), before the upgrade, which lost nothing |
| 27 | 11bfd11 | `150 --wide --only leader\|skew-back\|gateways\|garbles\|denies\|majority\|lost-entry` | 435204090 | 9,525 | 22 | 126 | n (1); note 8 |
| 28 | 11bfd11 | `200 --wide --only storm` | 409748836 | 9,202 | 107 | 129 | note 8 |
| 29 | 12e014a | `330 --wide --skip storm --hold 4` | 82543629 | 29,287 | 52 | 132 | n (2), s (2); note 9 |
| 30 | 11bfd11, read back by 8f0019d | `40 --only gateway-kill\|member\|instances --upgrade-from …` | 742019135 | 6,624 | 12 | 188 | s (1), before the upgrade, which lost nothing |
| 31 | 8f0019d | `130 --wide --only one-way\|refused\|conflicts\|leader-bucket -- --tls --https` | 436218952 | 16,134 | 21 | 142 | n (1), s (4), u (3) |
| 32 | 2523d7b | `150 --wide --only storm -- --gateway-cache 0` | 1072888193 | 12,702 | 87 | 108 | none |
| 33 | 2523d7b | `125 --wide --hold 35 --only gateway-pause\|agent-pause\|bucket-cut` | 635990831 | 9,930 | 11 | 119 | note 10 (2) |
| 34 | 2523d7b | `130 --wide --versitygw --skip storm\|lost-entry\|majority\|wild --hold 3 -- --https` | 223055460 | 18,857 | 28 | 187 | v (1); note 7 (1) |
| 35 | e175e0a | `150 --wide --hold 4 --only drain\|member\|leader-down\|gateway-\|bucket-slow\|bucket-flaky\|instances\|relay$\|agent-` | 572389679 | 15,374 | 24 | 116 | note 11 (1) |

| | promise | what was seen | |
| --- | --- | --- | --- |
| n | P4 | As above. In runs 22 to 29 both versions always had the same second; run 31's case was not looked at. | known; not seen from 4e03944 on |
| s | P21, P25, P35 | Changes of contested linked keys took over 3 s, and 5.5 s in the longest that was read. Some waited behind a faulty node, some were batches with a locked key, and some had begun before any fault was near. Only a sample was read. | in part [known](../bugs/faulty-node-holds-linked-keys.md) |
| t | P28 | With the bucket cut off, linked changes that waited in a key's line got their 503 after up to 22 s. | [known](../bugs/linked-delete-outwaits-an-outage.md); not seen in run 33, after 71897d1 |
| u | P24, P58 | Just as a linked bucket stopped refusing a gateway, a request there got 403, once through an agent. A second question had passed, and so the first answer was believed. A script of its own showed it at 2523d7b, in one of two runs with 120 refusals, and in neither of two with ten. | new |
| v | P22, P52 | A linked download through an agent broke off when its key was replaced while its gateway was cut off from its clients. | [known](../bugs/linked-overwrite-breaks-download.md) |

7. A listing showed a temporary file of versitygw's, as in note 2.
8. The judge also reported 501 for every PutObjectTagging of a linked key. The lab's object server has no tags, so the recorder now sends those only to versitygw.
9. The judge also reported P32, wrongly: see [the change to the recorder](../test-changes.md#the-recorders-judge-was-reviewed-and-demands-more).
10. Two parts got 400 RequestTimeout through an agent that was paused for 35 s, and boto3 sent them again. That is how a stalled upload is dropped (P64). The judge has no allowance for it, and was left so.
11. A linked batch got SlowDown while a gateway was paused, and succeeded when repeated. Both its keys had writes under way from before the pause, which ended just after it.
    Their fate was unknown meanwhile, so P101 seems to allow it. The judge counts only writes that failed, and was left so.

**The judge can fail.** Each of the ten kinds of `--plant` was caught in the record of run 27.

**What these runs looked at:** P1 to P19, P21 to P30, P32 to P35, P37, P41, P46, P49 to P53, P55, P58, P60, P85, P87, P92, P101, P102, P104 to P106 and P110.
Of these, P8, P15, P29, P37, P41, P46, P49, P55, P58, P105 and P110 were looked at only in part. For P41 only the original of the last entry was taken, and for P29 only what needs no bytes was demanded.
**They did not look at** P20, P31, P36, P38 to P40, P42 to P45, P47, P48, P54, P56, P57, P59, P61 to P84, P86, P88 to P91, P93 to P100, P103, P107 to P109, or P111 to P120.
No object was over 40 MiB. Between 50 and 635 linked changes were held up in each run but the upgrades, so the linked bucket got under half as many PUTs as the own one.

### Attacks on the newest code

| aim | on the real programs | result |
| --- | --- | --- |
| e7f27bb, turns that the bucket leaves unanswered | The bucket stalls in mid-answer on one download's ten ranges. | **Other cold reads waited 26.5 s**, twice. [Fixed](../bugs/object-stalls-in-mid-answer.md) in a49a8bf; one run at e175e0a held. |
| Leases of an agent's downloads | Two of three gateways die and stay dead, and the keys are replaced. The agent is not paused. | **4 and 5 of 12 downloads broke**, in two of three runs (P22, P46). Three runs with one death, and one with no replacement, held. So did three of the whole case after 8d4732f. Seven more runs are void: the script failed to start, was too short, or had a race that looked like a break. |
| 5461d80, prefixes that take turns | Four crowds of 300 listings, of which most hang up and the rest never read, once beside a paused majority. | No turn leaked, and a small listing was served beside them. |
| 0e380df, a linked PUT's ETag | PUTs of 1 to 100 MiB over plain files of versitygw with `--default-etag`, by HTTP and HTTPS. | All succeeded. Through a proxy that takes the body whole and loses the early answer some got 503, as a write of unknown fate must. |
| 0e380df, unconfirmed parts | Only by the recorder, which lists parts right behind their upload while the leader fails. | Nothing. A copy of the bucket was not tried. |

## At 322a426, and while the last fixes were landing

A fourth tester, who wrote none of the store, made these runs on six cores. Up to four other clusters shared those, except in run 47, so **no other stall here is known to be the store's alone**.
Seeds were drawn afresh, and no run is left out. The judge was not changed. **No run lost data or gave a wrong answer.**

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 36 | 322a426 | `240 --wide --skip storm --hold 4` | 219591370 | 21,783 | 40 | 60 | note 12 (1) |
| 37 | 322a426 | `140 --wide --versitygw --skip storm\|lost-entry --hold 3 -- --https --gateway-cache 0` | 494839216 | 11,592 | 31 | 67 | **w (48)** |
| 38 | 322a426 | `130 --wide --only storm -- --tls --profile rough` | 90103554 | 9,028 | 87 | 112 | none |
| 39 | 11bfd11, read back by 322a426 | `50 --only gateway-kill\|member\|instances --upgrade-from …` | 610253888 | 3,495 | 13 | 109 | none |
| 40 | 322a426 | `130 --wide --hold 35 --only gateway-pause\|gateway-one-way\|leader-down -- --https` | 528267947 | 18,546 | 11 | 92 | none |
| 41 | 322a426 | `110 --objects 100000 --hold 4 --only member\|majority\|gateway-kill\|gateway-cut\|lost-entry` | 666706742 | 4,509 | 22 | 66 | **failed** as proving too little: its rebuilds left 30 linked PUTs. The slowest recovery took 12 s |
| 42 | fc42d98 | `190 --skip majority\|lost-entry\|wild --hold 4` | 823254614 | 13,985 | 32 | 76 | none |
| 43 | fc42d98 | `160 --wide --versitygw --skip storm\|lost-entry\|majority\|wild --hold 3 -- --tls --https` | 1001455934 | 11,908 | 24 | 77 | x (3); note 7 (1) |
| 44 | ced245f | `40 --gentle --only gateway-kill\|member\|instances --upgrade-from …` | 495503892 | | | | void: that build has no `--md5-etags`, and did not start |
| 45 | 4e18a51 | `200 --wide --skip storm\|majority\|lost-entry\|wild --hold 3 -- --gateway-cache 8MiB` | 912109824 | 11,570 | 31 | 82 | x (1) |
| 46 | 48751ac | `170 --wide --versitygw --skip storm\|lost-entry --hold 3 -- --https` | 784456274 | 9,708 | 26 | 111 | x (4); note 7 (1) |
| 47 | 038caa7 | `150 --wide --hold 3 --only member\|leader-(down\|cut\|one-way\|skew)\|agent-pause\|drain\|gateway-(kill\|pause\|cut) -- --https` | 929309919 | 16,055 | 26 | 77 | none |

| | promise | what was seen | |
| --- | --- | --- | --- |
| w | P101 | After a rebuild, all linked changes were refused for 80 s, because the gateways had restarted meanwhile. A script of its own gave 77 s twice, and 44 s without the restart. | new, and [fixed](../bugs/linked-lock-outlasts-restarts.md) in 6a26084 |
| x | P21, P25, P35 | Writes took 3.0 to 4.7 s, and succeeded or got a right 412. Five were PUTs of 14 or 42 MB, and three changed contested linked keys. Those of run 43 ended 1.9 s after the fault. | not explained; probably the full cores, since run 47 had none |
| y | P119 | A write that got 503 was in no gateway's log. | new, and [fixed](../bugs/refusal-is-not-logged.md) in 58ec108 |
| z | P66 | Beside 1,000 stalled readers of 5,000 parts, an agent had 259 MB resident, where 256 are allowed. | [had been fixed](../bugs/many-parts-exhaust-memory.md); seen once, and not explained |

12. A linked DELETE got SlowDown behind a copy that was under way when a gateway lost the bucket. That copy ended with 404, so it is the case of note 11.

### The trials

Each command is [`trials.py OUT SEED TRIAL`](../../test/recorder/README.md#the-other-promises). A trial was run again only after a fix of the store or of the script, or with other flags or code.

| trial | commit | seed | result |
| --- | --- | --- | --- |
| `lifecycle` | 322a426 | 859494657 | held |
| `access` | 322a426 | 270028693, 646551668 | void, since the script's call to STS was refused; then held |
| `history` | 322a426, 48751ac | 915748483, 348369941 | held, once with the entry put back, and once with `--accept-loss` |
| `operate` | 322a426, 4e18a51 | 277790366, 714937027 | **y**; then held |
| `garbage` | 322a426, 4e18a51 | 977212528, 589121744 | held, the second on versitygw with `--https --gateway-cache 0` |
| `absence` | 322a426 | 863802512 | held |
| `large` | 322a426, 322a426, fc42d98 | 414752881, 818440684, 177804055 | void, since the script's file lacked a method; then held twice, the last on versitygw with `--https --tls` |
| `restarts` | 322a426 | 283890824 | held |
| `limits` | 322a426, 4e18a51 | 644660488, 179949788 | failed, wrongly: it wanted a refusal of 3 kB of metadata in a linked bucket, whose server takes that. With a stranger's upload in its place, held |
| `crowd` | 322a426 | 11812772 | held; the slowest call took 0.4 s |
| `full` | 322a426 | 844217462 | held; there was room again after 557 s |
| `lapse` | 6a26084 | 148731385 | held, with 46 s |
| `settings` | fc42d98 | 859383533, 689924855 | failed, wrongly, in six lines: it gave gateways port 0, and was too exact about a message and the case of a metadata name; then held |

The reproductions of the known bugs ran at 322a426. Of the 81 for lost data and wrong answers 80 hold, five of them at 6a26084 once a missing program was installed. Of the rest, 69 ran before the time was up, and 67 hold.
One failure is z, and the other two [no longer fit](../test-changes.md#two-reproductions-from-the-list-of-bugs-that-no-longer-fit). Three repeats of z at 038caa7 are void: they were stopped after 150 s, with no result. A fourth, on quiet cores, held with 250 MB.

**Beyond the recorder's promises, these runs looked at** P20, P36, P38, P39, P42, P44, P47, P48, P54, P56, P57, P59, P61 to P66, P68 to P79, P82, P84, P86, P88 to P91, P93, P94, P96, P97, P99, P103, P109, P112, P114, P115, P117, P119 and P120, most only in part.
No object was over 2 GiB and 13 kB. **They did not look at** P31, P40, P43, P45, P67, P80, P81, P83, P95, P98, P100, P107, P108, P111, P113, P116 or P118, except where a known bug's reproduction does.

## The checker with all kinds of client

These ran at 903f015, on a machine whose load average reached 146. Each command begins `mayfly check --clients 32 --rate 200 --up=--agents=3 --retries --parts --linked --expiring-keys`. **None found a wrong answer or lost data.**

| seed | further flags | operations | faults | result |
| --- | --- | --- | --- | --- |
| 923561903 | `--duration 12m --late --up=--tls --up=--https` | 478,313 | 371 | **failed**, in one episode; see below |
| 10048 | [its own](fourth-round-check.md#a-backlog-beside-a-linked-bucket) | 127,431 | 7 | passed, with 91 % of a slow bucket |
| 41018 | the same | 131,390 | 7 | **failed**: one linked read through an agent [stalled](../bugs/full-cores-stall-requests.md) for 3.00 s beside a paused gateway, at a load of 90. 93 % of a slow bucket |

All 32 violations of the first were of linked changes, in or just after `long-backing-hangs`:

- One PUT [had no answer for 30 s](../bugs/linked-change-hangs-in-sum.md), which broke two rules.
- Two copies ended after 15 s with SlowDown in the body of a 200, as S3's long copies may. The checker wants a 503 in an outage.
- 28 changes got SlowDown in the 25 s after the fault. The one key that was looked at had a change of unknown fate before, which allows that. The checker does not count such a change if it ended with SlowDown.

The last two look like the checker's mistakes. Its rules were left as they are, and the run was not repeated.

At 9f9ae05, 165 of the 170 reproductions of the known bugs held. Two [no longer fit](../test-changes.md#two-reproductions-from-the-list-of-bugs-that-no-longer-fit). In three a node or the object server did not start,
probably because five cases ran at once and each picks its ports before it uses them. Those three held when run again at 903f015.
Of the 32 older cases of defects, 29 held there, and three of salvage [no longer fit](../test-changes.md#two-reproductions-from-the-list-of-bugs-that-no-longer-fit). At ab06065 `make planted` ran to its end, and caught every bug.

## At af516af, the last product code

A fifth tester, who wrote none of the store, made these runs one at a time, on eight cores. e893e4b has the same product code. Seeds were drawn afresh, no run was repeated or left out, and the judge was not changed.
**The judge found no broken promise.**

| run | commit | arguments | seed | calls | faults | slowest recovery | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 | e893e4b | `170 --wide --hold 4 --only bucket\|leader\|lost-entry\|majority` | 673075602 | 10,920 | 31 | 8.8 s | none |
| 49 | af516af | `190 --wide --hold 3` | 960962917 | 19,018 | 52 | 9.7 s | none |
| 50 | af516af | `140 --wide --versitygw --hold 3 -- --https` | 216827852 | 18,944 | 35 | 4.6 s | none |
| 51 | 11bfd11, read back by af516af | `60 --hold 3 --only gateway-kill\|member\|instances --upgrade-from …` | 689935147 | 5,233 | 18 | 10.0 s | none |

Of 46 slow downloads of a deleted key, 15 broke off, each as the judge allows beside a fault. They were not examined one by one. The faults were short, no run had the episode `relay`, and the trials were not repeated.
So these runs say nothing of the promises that the recorder leaves out, nor of the open bugs, one of which [showed again](seventh-review.md#the-last-fixes) by hand (P16).

## The checker's own mistakes

These runs had five cores of a busy machine, which builds, unit tests and the light runs shared. None is left out. *All kinds* is
`--clients 32 --rate 200 --up=--agents=3 --retries --late --parts --linked --expiring-keys --up=--tls --up=--https`.

| product | seed | flags | operations | faults | load | result |
| --- | --- | --- | --- | --- | --- | --- |
| 20a6b0f | 923561903 | all kinds, `--only ^long-backing-hangs --duration 3m` | 59,413 | 7 | 85 | **failed**, with 27 violations. By [the new rules](../test-changes.md#the-checkers-rules-for-locks-long-copies-wrong-clocks-listings-and-leases) four are left: two PUTs that [hung for 30 s](../bugs/linked-change-hangs-in-sum.md) |
| 20a6b0f | 1 | `--only '^skew-by-days$' --expiring-keys --chores --linked --clients 16 --rate 60 --up=--agents=1`, two gateways | 9,800 | 3 | 73 | **failed**: two HEADs got 403 for their date, which passed for a refusal of their key. By the new rules it passes |
| 20a6b0f | 290130105 | all kinds, `--duration 20m` | 430,679 | 601 | 152 | **failed**, with 788 violations and no wrong answer; see below |
| 20a6b0f | 1 | `--idle --only '^long-gateway-pause$' --duration 20s --time-scale 120 --clients 8 --rate 30 --up=--agents=1 --up=--tls`, two gateways | 2,766 | 3 | 85 | passed, by the new rule. The killed agent's leases kept 338 MB for about half an hour, as long as its largest ticket lasts, and then the bucket was clean |
| beeea80 | 41031 | `--clients 32 --rate 150 --up=--agents=2 --up=--tls --retries --parts --linked --expiring-keys --only '^(one-way-\|power-\|clients-)' --duration 9m` | 255,703 | 486 | 114 | **failed**: [three linked changes stalled](../bugs/linked-wait-and-election-add-up.md) for 3.02 to 3.41 s. No write was undone. These are the lab's versions of that seed's faults, on one machine |
| f57680c | 243299635 | all kinds, `--duration 20m` | 634,021 | 799 | 143 | **failed**, with 20 violations of times and no wrong answer; see below |
| f57680c | 101568324 | all kinds, `--chores --only '^long-gateway-cut$' --duration 40s` | 41,856 | 3 | 73 | passed. 52 % of all reads were striped, so the old demand would have held too |
| f57680c | 1 | `--only '^cold-outage$' --time-scale 120 --clients 8 --rate 30`, two gateways | 3,582 | 4 | 48 | passed; the longest wait was 28.0 s |

In the first, the gateways' logs gave the reason for each linked SlowDown. The 55 that the bucket had left unanswered took 21.6 to 29.3 s, and the 1,266 that waited for their key took 1.6 to 16.7 s.
All 20 that the old rules blamed came within 60 s of one of the 55, on its key. The other three were two copies and a Complete that had been kept alive for over 10 s, and the access log had each as a 503.

In seed 290130105, 29 violations were those two mistakes again. One was a third: a refusal took 10.1 s, of which the checker's own proxy had held the write for 4.
The other 758 are true: 750 stalls of over 3 s beside one node's fault, and eight 503s of agents that came late, or with no gateway at fault. They are put down to [full cores](../bugs/full-cores-stall-requests.md).
These clients alone keep five cores over 90 % busy. All but ten fell in five minutes in which tests and builds ran on the same cores, some under the race detector, and those ten beside the reproductions.
In each such stretch the median PUT took 1.2 to 5 s where it had taken 0.8, and the slowest requests straight to the bucket were mostly slower too.

Seed 243299635 had its cores to itself, but for one small test. No request hung for 30 s, and none of its violations is known to be the checker's:

- **Sixteen are of twelve changes of locked linked keys**, 3 to 15 s after a majority's cut was undone, when every member and gateway had served again. Four got 503 because a call for the lock took its whole 5 s, and eight got SlowDown after 3.2 to 4.0 s.
  That is within the 20 s of the table, but not within the checker's reading of it, which runs with `--up=--tls` have escaped until now. The cause was [a call that was lost between two members](../bugs/linked-lock-call-is-lost.md), which is mended.
- Two linked reads stalled for 3.3 and 3.5 s, over 10 s after a fault had ended. Both had [lost a race with an overwrite](../bugs/linked-read-stalls-across-an-overwrite.md), which is open.
- A PUT stalled for 3.2 s across an election, and one of a contested linked key for 3.3 s beside a member's wipe.

At f0b1167, the 45 reproductions that had disproved a sentence of the documents at ced245f all held, and so did that of [the checker's search](../bugs/checker-drowns-in-failed-expiring-puts.md).

## At 20a6b0f, and while format 5 was landing

A sixth tester, who wrote none of the store, made these runs on five cores. Up to four other clusters and a build shared those up to and including run 55, so **no stall there is known to be the store's alone**.
Seeds were drawn afresh, no run is left out, and the judge was not changed. **No run lost data, and no answer from an own bucket was wrong.**

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 52 | 20a6b0f | `200 --wide --hold 3` | 103257635 | 20,329 | 52 | 84 | none |
| 53 | 20a6b0f | `150 --wide --versitygw --skip lost-entry --hold 3 -- --https --gateway-cache 0` | 721330018 | 16,015 | 26 | 108 | x (2); note 13 (1) |
| 54 | 20a6b0f | `150 --only relay\|skew\|bucket-slow\|bucket-flaky\|gateway-pause\|lost-entry` | 983141534 | 5,715 | 28 | 119 | none |
| 55 | 20a6b0f, read back by beeea80 | `60 --hold 3 --only gateway-kill\|member\|instances --upgrade-from …` | 563449209 | 5,041 | 17 | 81 | none |
| 56 | f57680c | `190 --wide --hold 3` | 219020900 | 10,471 | 34 | 71 | none |
| 57 | f57680c | `150 --wide --versitygw --skip lost-entry --hold 3 -- --https` | 537788644 | 14,546 | 50 | 114 | note 13 (1) |

The two cases of x were changes of contested linked keys, which took 3.4 and 3.7 s. They are not explained. Of 60 slow downloads of a deleted key, 19 broke off as the judge allows beside a fault, and were not examined.

13. A listing showed a temporary file of versitygw's, as in note 2. In run 53 it came through a gateway, and in run 57 from that server directly.

### The promises that no run had looked at

Each named trial is [`trials.py OUT SEED TRIAL`](../../test/recorder/README.md#the-other-promises), at 20a6b0f unless a commit is given.

| promise | trial and seed | verdict |
| --- | --- | --- |
| P31 | `backlog` 877802457 | held: 96 % of 30 MB/s, with 40 writers of 8 MiB to an own bucket |
| P40, P81, P107, P108 | `twins` 102069475, 862010497 | held. The first run **failed** in one line, wrongly: it looked for a line of the log a second before that was written. It now waits for it |
| P43 | `log` 338833965, 261711816, 589774320; at 56c6af2, 851203611 | **broken**, and held after [the fix](../bugs/many-rules-stall-the-log.md). The first run **failed** wrongly: its requests were beyond S3's limits, and it compared its own probe. The next two **failed** because so few commits got through. No entry was stuck for good, and each of those replayed alike |
| P45 | `careless` 986325053, 288864914 | held. The first run **failed**: it allowed a member nothing but probes, and then met that member's epoch record. A member does write such records before it exits, but nothing of the log, and the demand now says so. Nobody else has checked that change yet |
| P67 | `scratch` 206648303, 10911207; at 0f55c2b, 477339188 | **broken** twice: a damaged disk [broke off slow downloads](../bugs/damaged-scratch-disk-breaks-downloads.md), though no byte was wrong. Held after the fix |
| P118 | the same | held |
| P80, P116 | `tickets` 637955119 | held, for own and linked objects. Nobody waited for a ticket's time to end |
| P83, P111, P113 | `fleet` 817339929 | held. The instances' memory was searched, and their URLs were tried; no hostile program ran in one. The budget of reads was judged over 10 s, beside the upkeep's. No peak was played |
| P95 | `provision` 298384548, 729496048 | void, since the stand-in does not know an older boto3's path for ListFunctions; then held |
| P98 | `make stack`, and `make dist image` in two folders | held: 14 tests passed, and all nine files were equal. Both builds shared Go's cache. The image was not run, for want of an engine |
| P100 | `mayfly check --duration 100s --clients 24 --rate 150 --retries --up=--agents=2`, 316912377 | held: it passed, with 55,569 operations and 188 faults. With too high a `--min-ops` it failed as it should (876192538). Three planted bugs were tried, and caught. `fleet` and `backlog` found some of the lab's counters and faults true |

### Attacks on the core

| aim | on the real programs | result |
| --- | --- | --- |
| What every command reads | A bucket has 1,000 lifecycle rules, and gets eight batches of deletes. Two runs (984132739, 44219081), each beside a bucket without rules. The first ended early, on a document that was too large. | **[Other users' writes got 503](../bugs/many-rules-stall-the-log.md), and a rebuild took 25 and 27 s** (P32, P43). The trial `rules` held at 56c6af2 (525378136). |
| What every read keeps | Up to 2,500 stalled readers of such a bucket, in three runs, and two without rules. Another user's ListBuckets beside 60 such buckets, and beside 60 with one rule. | **[3,400 MB where 2 GB are allowed](../bugs/many-rules-exhaust-memory.md), and 622 where 300 are** (P65). All 128 listings got 503. |
| The fix for that, 56c6af2 | The readers take turns over 40 such buckets. | **Broke twice**, with 1,300 MB, and held with 30 buckets. At 553f7f5 it held with 284 MB of 300. |
| What deletes leave behind | 200 batches at a quota of 16 MiB (431308537). | **[The empty store stayed full](../bugs/batch-deletes-fill-a-small-catalog.md)** (P44, P106). The trial `receipts` **failed** at 56c6af2 too (783060383). At 0f55c2b it held, with room after 564 s (13803395). |
| The same, at the default quota | The trial `cleanup` (1029761170; at f57680c, 186850363; at 0f55c2b, 511118811). | **The empty store's rebuild took 23.8 and 21.8 s**, where it had taken 7 (P32, P38). The last run held with 18.8 s. The fix needs an idle minute or two, so a rebuild right behind more batches would probably still be late. |
| Checkpoints beside faults | 58 and 61 overlapping faults, mostly of members, with 9 and 16 checkpoints. Twelve keys had one writer each, and every read was judged. The second run's bucket was a versioned one on versitygw. | Held. |
| Descriptors | Each kind of node loses its file descriptors for 10 s, while another dies. | Held. One member exited for its own lack of them. |
| A full bucket | Its disk fills up to six times under load: once the lab's server, and at f57680c versitygw. | Held. A third run is void, since its disk seems never to have filled. |
| Geometry | 196 objects and 1,744 reads at the edges of cells, stripes and parts, while instances failed. | Held. |

**These runs also looked at** what the recorder judges, and saw no breach beyond those above. The older trials and the reproductions of the known bugs were not repeated, so this check says nothing new of the promises that only they cover, nor of the open bugs.

## At 2078e26, with format 5 complete

A seventh tester, who wrote none of the store, made these runs one at a time on eight cores. Other tests shared those at times, so **no stall is known to be the store's alone**.
Seeds were drawn afresh, no run is left out, and the judge was not changed. **No run lost data or gave a wrong answer.** The load is the machine's, at a run's start and end.

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 58 | 2078e26 | `200 --wide --hold 3` | 276969021 | 13,634 | 37 | 47, 15 | none |
| 59 | 2078e26 | `170 --wide --versitygw --skip lost-entry --hold 3 -- --https` | 17815047 | 17,464 | 47 | 14, 96 | **P22**: note 14 (1) |
| 60 | 2078e26 | `170 --wide --only member\|majority\|leader\|lost-entry` | 538027200 | 14,136 | 23 | 90, 86 | none |
| 61 | 20a6b0f, read back by 2078e26 | `60 --hold 3 --only gateway-kill\|member\|instances --upgrade-from …` | 701348869 | 6,348 | 17 | 87, 79 | none |

14. A GET of a contested linked key, through an agent, took 3.11 s across a gateway's kill, and got a right 404. By the times in the logs, it spent 1.05 s on the victim, and then 2.05 s on another gateway while the key was written again and again.
    So probably a linked read's waits begin anew after a failover. That is akin to [an open bug](../bugs/linked-read-stalls-across-an-overwrite.md), whose test has no failover. It was seen once, and is not mended.

The slowest recovery took 10.2 s, and `fsck` found no segment missing, spoilt or leaked. Of 47 slow downloads of a deleted key, nine broke off as the judge allows beside a fault, and were not examined.
The trials were not repeated, so these runs say nothing of the promises that the recorder leaves out.

### The soak, and the old cases

Three clusters ran side by side, on eight cores each, with `mayfly check --duration 21m --clients 32 --rate 200 --up=--agents=3 --retries --late --parts --linked --expiring-keys --up=--tls --up=--https`.
The machine's load reached 140. They checked 2,284,661 operations beside 2,733 faults. **Two of the three failed, and one of those undid a delete.**

| seed | operations | result |
| --- | --- | --- |
| 523100316 | 634,219 | passed |
| 103106056 | 824,616 | **[A PUT that a proxy had held undid a delete](../bugs/late-writes-share-a-connection.md)**, once in 4,833 held attempts. That was fixed after the soak. Four linked writes got SlowDown that the checker held should succeed |
| 824769742 | 825,826 | Six such writes, and two linked Completes that got SlowDown after 15 s |

All twelve came within about 70 s of the end of `long-backing-hangs`. The checker was right: [those keys were refused for over 60 s](../bugs/linked-lock-outlasts-its-minute.md) after a write had failed in that fault. That is fixed.

At 1fe0aa9, 165 of the 170 reproductions of the bugs that were known at ced245f held. One did not start, and held at 1a57ab7. Four no longer fit: one mixes two formats, one needs a lost entry that its copy now replaces,
and two delete their parts' bytes before the Complete, and [hold once they empty them instead](../test-changes.md). The 31 cases of security held again at 2078e26. Of the 32 older cases, 29 held at 1fe0aa9, and three need a lost entry too.

## At 32b5cf1, and while the last fixes were landing

An eighth tester, who wrote none of the store, added P121 to P136 to the list, and made these runs on six cores. Up to five other clusters shared those, except in run 72, so **no stall is known to be the store's alone** unless a script repeated it.
Seeds were drawn afresh, no run is left out, and the judge was not changed. **No run lost data or gave a wrong answer.**

| run | commit | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 62 | 32b5cf1 | `200 --wide --hold 3` | 67315029 | 16,841 | 56 | 33 | none |
| 63 | 32b5cf1 | `170 --wide --versitygw --skip lost-entry --hold 3 -- --https` | 102780772 | 22,151 | 36 | 67 | **P22**: note 15 (1) |
| 64 | 32b5cf1 | `170 --only relay\|skew\|bucket-slow\|bucket-flaky\|gateway-pause\|agent-pause\|lost-entry\|majority -- --gateway-cache 0` | 736685118 | 7,501 | 23 | 60 | none |
| 65 | 32b5cf1 | `130 --wide --hold 35 --only gateway-pause\|gateway-cut\|agent-pause\|leader-down -- --tls --https` | 519528562 | 13,642 | 11 | 48 | none |
| 66 | 20a6b0f, read back by 32b5cf1 | `60 --hold 3 --only gateway-kill\|member\|instances --upgrade-from …` | 552851307 | 6,889 | 17 | 70 | none |
| 67 | 32b5cf1 | `130 --wide --versitygw --only storm\|majority\|wild -- --profile rough` | 226222671 | 9,067 | 77 | 49 | none |
| 68 | 32b5cf1 | `150 --wide --hold 4 --only member\|majority\|leader\|lost-entry\|relay` | 735860096 | 12,421 | 25 | 78 | note 16 (1) |
| 69 | fefa9f9 | `170 --wide --hold 3` | 430408474 | 14,257 | 30 | 64 | **P24**: note 17 (3); note 18 (1) |
| 70 | fefa9f9 | `140 --wide --versitygw --skip lost-entry --hold 3 -- --https` | 101247323 | 18,417 | 45 | 71 | notes 18 (1) and 19 (1) |
| 71 | 32b5cf1, read back by d4e580d | `120 --hold 3 --skip wild\|majority --upgrade-from …` | 23743993 | 11,733 | 25 | 31 | none |
| 72 | d4e580d | `150 --wide --hold 3` | 890764240 | 13,541 | 48 | 29 | none |

15. A linked HEAD through an agent took 4.2 s: 1.8 s on a gateway that was then cut off, and 2.4 s on the next. That is the kind of note 14, and of [an open bug](../bugs/linked-read-stalls-across-an-overwrite.md).
16. The judge reported P6, wrongly. A copy's fifth attempt was under way when every node was killed, and took effect, but [the recorder had missed it](../test-changes.md#the-recorder-missed-a-calls-last-attempt).
    The call's error shows that attempt, and the bytes that it copied were written only after the other four had ended. With it added by hand, the record passes. Runs 71 and 72 had the mended recorder.
17. While the bucket refused one gateway, PUTs of contested linked keys through the others took up to 4.6 s. A script of its own gave over 4 s in at least four of six such faults, and 1.0 s at most without them. That was [a new bug](../bugs/linked-refused-gateway-holds-keys.md).
18. The judge reported P55, wrongly: the HEAD was of a copy's source in the own bucket. It goes by the copy's target, and was left so.
19. A linked PUT got SlowDown behind a Complete whose gateway was paused, and which ended with 412. That is the case of note 11.

Of 104 slow downloads of a deleted key 23 broke off, and in each the reader's own gateway or agent had been killed.

| trial | commit | seed | result |
| --- | --- | --- | --- |
| `stutter`, which is new | 32b5cf1 | 388927197, 680528405, 877515782 | The first **failed** in one line, wrongly: its boto3 could not send `If-Match`, so the counter never rose. Then it held twice, the last on versitygw with `--https --gateway-cache 0` |
| `history` | 32b5cf1 | 919609180 | **broken** (P42): the repair took 16 s, since it first lists the segments of each recent object, one after another. In a script of its own, writes were refused for 45 s at 800 objects, and for over 80 s at 1,500, before any repair. With 1,500 tiny ones it took 12 s. That was [a new bug](../bugs/repair-lists-every-object.md) |
| `lifecycle`, `access`, `tickets`, `limits`, `twins` | 32b5cf1 | 1013416998, 870162629, 222791896, 743208440, 1004737205 | held |
| `absence`, `operate`, `careless`, `provision`, `lapse` | 32b5cf1 | 528621932, 934707054, 1038141053, 925288012, 798056225 | held. The programs were rebuilt at d4e580d in the last minute of `operate` |
| `fleet`, `log`, `rules`, `backlog`, `restarts` | 32b5cf1 | 190263354, 790192912, 489674698, 230559632, 259713403 | held |
| `settings`, `scratch` | d4e580d | 887348588, 768117546 | held |

A reading of the catalog, the log, the collector, the members, the read path and the agent gave one more find: [two agents had one name](../bugs/two-agents-share-a-name.md) (P46, P128). It took 14 runs of a script that changed as it went, five of them controls.
Three broke, among them both of its last form, and no control did. That form held at fefa9f9.

The trials `large`, `crowd`, `full`, `receipts` and `cleanup` were not repeated, nor the reproductions of the known bugs. Nothing here looked at P38, P44, P63, P98, P100, P123, P124, P126, P129 to P131 or P134, and the other new promises were looked at in part at most.

### The refused linked writes, and four old seeds

Each ran once, on eight cores, with other clusters on the machine's other cores. No run is left out. **None lost data or gave a wrong answer.**

| code | seed | arguments | operations | result |
| --- | --- | --- | --- | --- |
| 32b5cf1 | 10048 | [its own](fourth-round-check.md#a-backlog-beside-a-linked-bucket) | 135,840 | **failed**: [one linked listing stalled](../bugs/agent-hedges-too-late-for-a-linked-read.md) for 3.01 s |
| with [the lock's fix](../bugs/linked-lock-outlasts-its-minute.md) | 103106056 | the soak's, for 3 minutes of `long-backing-hangs`, `blink` and `long-instances-pause` | 151,782 | passed. A key with one writer was refused for 51 s at most, where it had been 63 |
| the same | 824769742 | the same | 145,999 | passed, with 51 s where it had been 124 |
| 6a1a22f, with the listing's fix | 136830584 | the soak's | 804,858 | **failed**: three changes of locked linked keys got their SlowDown after 3.13 to 3.16 s |
| the same | 10048 | its own | 134,262 | passed, with 92 % of a slow bucket |
| the same | 9718 | `--clients 32 --rate 200 --up=--agents=3 --slow-clients 1000 --time-scale 1` | 53,625 | **failed**: three stalls beside the crowd. The first was a direct PUT, of 3.10 s |

The soak's three began together, through agents, 3.5 s after a gateway's cut had been undone, at a load of 84. Such a refusal usually takes 1.6 s. They were not traced, but [a HEAD that is held up](../bugs/linked-head-and-wait-add-up.md) gave the same times, and that is mended.
The stalls of 9718 were not traced. They look like [those that it has shown before](../bugs/full-cores-stall-requests.md). Seeds 41018 and 41031 were not repeated.

## At b8ef001, and the promises that the last check left out

A ninth tester, who had written none of the store, added P137 to P139 to the list and wrote [`mishaps.py`](../../test/recorder/README.md#the-other-promises). Up to six clusters shared five cores, at a machine's load of 45 to 180, so **no stall is known to be the store's alone**, but for the second `cleanup`.
Seeds were drawn afresh, no run is left out, and the judge was not changed. A † marks the build with [the salvage fix](../bugs/salvage-carries-out-a-refused-complete.md), on a904b05, in format 6.
**One trial lost data, and that took a lost entry and salvage.** The same tester then wrote the fix.

| run | arguments | seed | calls | faults | broken |
| --- | --- | --- | --- | --- | --- |
| 73 | `170 --wide --hold 3 --objects 100000` | 85268795 | 9,293 | 28 | **P21**: a linked Complete got its 412 after 3.1 s, beside a paused gateway. The slowest recovery took 14.0 s (P38) |
| 74† | `130 --wide --hold 3 --only relay\|lost-entry\|majority\|leader\|storm\|skew\|gateway-pause\|bucket-flaky` | 1023869049 | 4,978 | 36 | One linked UploadPart ended in `HTTPClientError`, just after its twin had used up its retries on SlowDown. That looks like [boto3 breaking off its own part](../test-changes.md) |

| trial | promises | seed | result |
| --- | --- | --- | --- |
| `doubled` | P133 | 1004760435, 712948115; 636997761; 877160904† | **broken** twice. The control held, and so did the fixed build |
| the same | | 900207333, 915019576, 664584417 | **failed**, and void: a syntax error, and twice the Completes were held for over 10 s and got 503. The last also ran salvage before the rebuild was stuck, and the trial now waits for that |
| `cleanup` | P32, P38 | 271700849, 493714441† | **broken** twice: right behind 500 batches the rebuild took 38.3 s, and then 21.1 s on quiet cores, against 7 before them. That is what [the fix](../bugs/batch-deletes-fill-a-small-catalog.md) leaves. It is [not mended](../bugs/rebuild-right-behind-batch-deletes.md) |
| `large`, `crowd` | P61, P63 to P66 | 567791317, 829153692 | held. Beside the crowd the slowest request took 0.5 s |
| `full`, `receipts` | P44 | 1023121426, 214799148 | held, with room after 543 and 515 s |
| `astray` | P123 | 586377897, 787866493† | held |
| `putback` | P124 | 580438918 | held. After the restore under running members and writers, the rebuild needed salvage |
| `elsewhere` | P126 | 449261615 | **failed** in one line: of three members with another number of servers, two exit, and [the third waits for them](../bugs/last-member-with-a-wrong-list-stays.md). The rest held |
| `late` | P129 | 369453139, 156723305 | held |
| `moves`, `spellings` | P130, P131 | 563361086, 593892751 | held, the second on versitygw |
| `collector` | P134 | 1040805623 | held. A small program stood in for `etcdctl` |

**P98** held: `make stack` passed 14 tests, and `make dist image` gave ten equal files in two folders, with one Go cache. The image was not run.

**P100.** Two planted bugs were tried, and caught. `mayfly check --duration 100s --clients 24 --rate 150 --retries --parts --chores --late --up=--agents=2` (1879226483, 77,808 operations, 182 faults) **failed**:

- Service returned 30.8 s after `blackout`, and 97 requests got 503 beyond the 20 s (P32). The rebuild took 16 s, and then members' requests to the bucket timed out for a while. The cause was not traced.
- The search of one key ran out of time, and that is reported as "not linearizable". The key has at least 22 writes of unknown fate. A weaker check by hand found none of its 103 reads stale.
  **It is linearizable.** A later search, depth first over the model's own 168 steps for `race/000036/2`, found an order of all 132 answered steps in which 5 of the 36 writes of unknown fate land.
  That order was then replayed against each step's condition and its times. The checker is unchanged, so such a key can still fail a run.

A reading of the commit log, the catalog, the collector and the store's multipart and read code gave nothing else. P137 to P139, the data path and the other trials were not looked at.

## At 45f0e4d, after the last fixes

A tenth tester, who wrote none of the store, made these runs two at a time, on eight cores. Other work shared those in runs 75 and 76, and may have in the rest. No run is left out, and neither the judge nor a trial was changed.
**No run lost data or gave a wrong answer. Four of the six failed, on time or on a refusal.** Runs 79 and 80 repeat the seeds of 75 and 76, to see whether the shared cores were the cause. They did not settle that.

| run | arguments | seed | calls | faults | load | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 75 | `110 --hold 3 --upgrade-from …`: 32b5cf1, read back by 45f0e4d | 641474397 | 3,807 | 19 | 92 | before the upgrade: eight stalls of up to 7.3 s (**P21-25**), and a recovery of 21.6 s (**P32**) |
| 76 | as run 74 | 59359462 | 4,877 | 35 | 75 | **P19-25**: a PUT through an agent got 503, and a linked Complete took 3.2 s |
| 77 | `170 --wide --hold 3` | 790048977 | 12,607 | 43 | 50 | none |
| 78 | `150 --wide --versitygw --skip lost-entry --hold 3 -- --https` | 653881851 | 12,792 | 43 | 63 | none |
| 79 | as run 75 | 641474397 | 6,221 | 23 | 118 | before the upgrade, **P19-25**: four stalls of up to 3.4 s, a linked PUT's SlowDown beside a gateway without the bucket, and an `HTTPClientError` like that of run 74 |
| 80 | as run 76 | 59359462 | 7,540 | 38 | 93 | **P21-25**: ten writes took 3.1 to 5.0 s, beside a leader without the bucket and then a skewed clock |

Just before the 503 of run 76, two gateways and a member timed out on a bucket that had no fault. The stalls of runs 79 and 80, which ran side by side, all came between their 97th and 122nd seconds.
Both point to the busy machine, but neither proves it, and no stall was traced. They look like [the known ones](../bugs/full-cores-stall-requests.md).

**Nineteen trials ran once each, up to six at a time, and all held:** `doubled` (510257794), `late` (49589018), `moves` (341807676), `history` (737158793), `operate` (194666411), `access` (685701270), `astray` (212773577),
`spellings` on versitygw (29029055), `restarts` (116314770), `lifecycle` (149158765), `tickets` (266563826), `garbage` (476368943), `careless` (633567768), `twins` (657680166), `stutter` (40750336), `putback` (649327408),
`collector` (16879061), `settings` (930330170) and `limits` (988703654). The others were not repeated, among them `cleanup` and `elsewhere`, which failed last time. Nothing here looked at P38, P98, P100 or P137 to P139.

**The last fixes were attacked at b2b8238,** with scripts of their own. Six runs of those were void: four shared folders, and two stopped at the script's own assertion. One more could not send `If-Match` at first.

- [Salvage discarded a version](../bugs/salvage-mixes-two-histories.md) that a foreign entry had replaced just before a gap, in both runs that had such an entry. With dc4a536 it was kept, in three of three.
- That entry's advice failed in seven runs of eight: in six under running members, and in one after a sync without `--delete`. As it now stands it held in three of three.
- These held: eleven kinds of request to a bucket that was made anew, seven times each; 28 uploads whose beginnings were lost, through salvage; 63 starts of gateways while versitygw was killed or paused;
  and the first cases of the listing's turn, of the medium Completes and of the restored claim of encryption.

### The soak, and the old cases

Each cluster had eight cores, and the soak's arguments were those of the last one. They ran beside the suite, the recorder or the planted bugs, and the host took up to 41 % of the processors' time.
**No run lost data or gave a wrong answer, and every run failed on stalls.** The three fresh seeds at 5348f97 checked 1,864,950 operations, which is short of the two million that were meant.

| commit | seed | operations | faults | highest load | stalls of over 3 s | other violations |
| --- | --- | --- | --- | --- | --- | --- |
| b2b8238 | 81904730 | 703,052 | 831 | 152 or more | 98, all within 57 s in which every kind of request was slow | none |
| 5348f97 | 118926945 | 608,813 | 1,073 | 247 | 485, of up to 8.3 s | none |
| 5348f97 | 688702903 | 642,208 | 980 | 288 | 87, of up to 6.2 s | none |
| 5348f97 | 525963129 | 613,929 | 810 | 288 | 165, of up to 6.3 s | one write got an agent's 503: no gateway had answered |
| 5348f97 | 41031, with its own arguments | 239,834 | 474 | 288 | 388, of up to 9.9 s | 50 such writes |

They look like [stalls](../bugs/full-cores-stall-requests.md) and [refusals](../bugs/full-cores-fail-requests.md) on full cores, but none was traced, and no run was repeated on a quiet machine. So **nothing shows that the bound of 3 s holds in a soak of this code.**
About two thirds were of linked keys, whose changes now take more steps. The soak of 2078e26 had no such stall, at a load of 140. Seeds 41018, 10048 and 9718 were not repeated.

At b2b8238, 163 of the 170 reproductions of the bugs that were known at ced245f held. The four that no longer fit are as before. Three failed on time, on cores that were shared with other clusters: a batch of deletes took 4.0 s,
a PUT beside stalled uploads stalled for 4.3 s, and one case could not send its PUTs in time. Run once more, at 5348f97 on a quiet machine, those three held. There 29 of the 32 older cases held, and three need a lost entry, as before.

`make planted` was stopped for lack of time, when it had caught six bugs and **missed one**: the stale linked read from a lookup that is kept for 200 ms, at a load of 288. Run once more at a load of 37, it caught that too. The text of every bug is still in the code. `make large-catalog` was not repeated.

## Format 7, while its fixes were landing

Clients and nodes shared four cores, often with other trials, on a machine whose load was 20 to 100. **No recorded run lost data or gave a wrong answer.** *Direct* is the direct way of a write, just before it landed.

| commit | seed | options | calls | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| 1603015 | 3006116484 | 150 s, 14 clients, `--wide` | 8,623 | 28 | holds |
| 1603015 | 584224331 | 100 s, 20 clients, `--upgrade-from` 45033b0 | 5,515 | 22 | holds |
| 40fcb64 | 2930411042 | 150 s, 20 clients | 7,907 | 24 | **failed:** 14 stalls of 3.3 to 5.4 s |
| 9340572 | 98216423 | 60 s, 20 clients, only `skew` and `mild` | 5,084 | 18 | **failed:** two SlowDowns for one linked key |
| c0f2268 | 1865426885 | 150 s, 20 clients, `--wide` | 8,494 | 26 | holds |
| direct | 1026117306 | 150 s, 20 clients, `--wide`, only faults of members, the bucket and several nodes | 8,734 | 27 | holds |

**The stalls** all fell within 21 s, 13 of them in `skew`, while four trials and the upgrade tests ran on the same cores. The next run played `skew` twice with fewer neighbours, and had none. That points to the cores, but they were not traced.

**The SlowDowns** came behind a PUT that held its key on a gateway that was cut off from the bucket, and that succeeded 4 s later. The contract allows them after a write of unknown fate. The judge counts a fate as unknown only
if that write's own client got an error, and was left as it is.

| trial | commit, and seed | verdict |
| --- | --- | --- |
| `notes` | 1603015, 880906586; direct, 387235495; 94ce788, 613407291, the only run with Pebble | holds |
| `slips` | 1603015, 997485014 | holds |
| `expiry` | 1603015, 529240197 | **failed:** [a rule for `epochs/` went unnoticed](../bugs/lifecycle-rule-deletes-data.md) without the right to read rules |
| `expiry` | 9340572, 589625417; c0f2268, 409844486, with `doctor` | holds |
| `doubts` | 61efe71, 538378885 | **failed by its own fault:** Debian's boto3 cannot send a PUT's conditions. All else held |
| `doubts` | 9340572, 780194927 | holds |
| `putback` | 61efe71, 497600555; direct, 770839500 | holds |
| `history` | direct, 726879150 | holds. It now picks the candidates of the keys that were written after the loss |
| `spellings` on versitygw | 61efe71, 566633904; 9340572, 652727281 | holds |
| `kms` | 40fcb64, 200193324 | holds: hot reads stopped after 59 s |
| `copies` | 40fcb64, 239730081 | **void:** the old CLI refused the trial's configuration |
| `copies` | 40fcb64, 272047406, with CLI 2.9 and 2.36 | holds, but showed [a false exit status](../bugs/cli-takes-a-refused-copy-for-a-success.md) |
| `dates` | 40fcb64, 208654343; 9340572, 219154313 | holds. The first excused every copy by a client's own time; the second only HTTP's own second |

Three more bugs were found by reading, shown by a test, and fixed: [a stale linked read behind two lost Completes](../links-only-on-s3.md#the-note-of-a-complete), [salvaged candidates that escaped a policy's Deny](../salvage.md),
and [a link that kept its access when it was commented out](../bugs/broken-users-file-revokes-nothing.md).

The upgrade tests passed with 45033b0's programs, and stores of formats 1 to 6 opened. Of the ten outside cases of default settings, nine held at b62e91a. `small-objects-fill-the-catalog` did not, as before.

**Not tried:** the agents' table and relays, the stack's policy and TLS beyond reading the template, KMS keys in a linked bucket, zones, slow nodes, and the other older trials. `mayfly check` still excuses any linked download that breaks across a write, which P52 no longer does. The recorder's judge does not.

## Pebble, the two ways of a write, the agents' table, relays and slow invocations

Each run had two or three cores, clients included. **No run lost data or gave a wrong answer.** Commits are those that the builds rested on.

| commit | seed | options | calls | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| 77ca551 | 623551135 | recorder, 130 s, `--wide`, faults of members | 4,354 | 37 | holds |
| 77ca551 | 787207320 | checker, `--retries --parts`, 4 agents | 62,079 | 182 | **failed†:** 1,465 stalls and refusals, and 55.8 s to return to service |
| 77ca551 | 276790836 | recorder, 60 s, `--upgrade-from` 45033b0 | 1,027 | 10 | **failed†:** stalls, slow recoveries, two SlowDowns and too few writes, mostly on the old build |
| 77ca551 | 594972407 | recorder, 120 s, `--wide`, `--witnessed` | 7,474 | 19 | **failed** for [a 409 that the contract allows](../test-changes.md#the-recorders-judge-and-a-409-to-a-linked-complete). All else held |
| d0077e1 | 835522929 | recorder, 60 s, `--upgrade-from` 45033b0 | 3,617 | 17 | holds |
| d0077e1 | 862992319 | recorder, 120 s, `--wide`, `--gateway-cache 0` | 5,419 | 40 | **failed** for two writes during a cut of the bucket [that had found no victim](../test-changes.md#the-recorders-judge-and-a-409-to-a-linked-complete). All else held |
| d0077e1 | 956535846 | checker, `--witnessed --retries --chores`, faults of members, a quota of 8 MiB | 38,061 | 35 | holds |
| 802aa77 | 533921778 | checker, slow invocations and instance faults | 22,461 | 167 | **failed as proving too little:** `--retries` was given with no fault that makes a client repeat. All else held |
| acfb339 | 750478005 | checker, `--stream --linked --retries`, slow invocations, 4 agents | 33,399 | 92 | **failed as proving too little:** `--stream` was given without slow links. All else held |

† For four minutes the machine's load rose to 159, and three clusters on separate cores stalled together, one of them 45033b0's. That points to the machine, but it was not traced.

| trial | commit, and seed | verdict |
| --- | --- | --- |
| `behind` | 77ca551, 233854834 | holds: 9,502 writes, and 5 copies |
| `damaged` | 77ca551, 551585576 | **failed†:** a rebuild did not end within 120 s, and the trial broke off unjudged. It showed that [a damaged manifest refused every joiner](../catalog-on-pebble.md#wrong-guesses-and-what-failed) |
| `damaged` | d0077e1 with that fix, 852151083; acfb339, `--witnessed`, 114057675 | holds. Two damaged members and a wiped one cost a rebuild |
| `overwritten` | 77ca551, 765669879; d0077e1, `--gateway-cache 0`, 63438805 | holds: 4,407 whole reads, and 753 referrals |
| `liar` | 77ca551, 505365149; d0077e1, `--gateway-cache 0`, 234328053 | holds: agents were sent to the liar 178 times. The stall of 100 ms was not timed |
| `withdrawn` | 77ca551, 632000667 | **failed by its own fault:** `evict` leaves the gateways' caches alone, as the audit guide says, and they went on serving |
| `withdrawn` | d0077e1, 555626409; with `--gateway-cache 0`, 235172326 | holds: the last read began 1.7 s after `evict` |

Reading found one more: [a damaged table was passed on to other members](../catalog-on-pebble.md#wrong-guesses-and-what-failed), which is fixed. [The second reading of the tests](../test-changes.md#the-second-reading-after-d86f312) found [a stall of 3.04 s](../bugs/starved-election-stalls-too-long.md), which is open.

### Once more, at 0b1c733

Each run had two cores, beside the end-to-end tests. **None lost data or gave a wrong answer.**

| run | seed | verdict |
| --- | --- | --- |
| recorder, 55 s, 10 clients: 2,867 calls and 14 faults | 670277854 | **failed:** 16 writes got 507 within one second, with no fault. [A test had nearly filled the machine's disk](../test-changes.md#testdoctorfindseachmistakewiththebucketandthecatalog) just then. All else held |
| checker, `--relays`, 5 agents: 4,273 operations and 6 faults | 216733537 | holds, with 939 referrals |
| checker, `--relays`, with a planted relay that takes one version for another | 1 | caught, as wrong bytes |
| `disk` | 252925105 | **failed on P34 alone:** one member panicked in bbolt after bits had flipped in its etcd's file. The others served on, with no rebuild and no wrong answer in 4,751 writes |

**Not tried:** the 100 ms of P149, relays between two users or across zones, slow invocations while the bucket is cut, a node that is led to a copy (P152), a disk that is really full beyond that one second, and the trial `large` with its new flag.

## Outcomes, staged and repeated writes, checkpoints of tables, zones and slow nodes

The machine's load was 13 to 110. Recordings had three to eight cores, clients included. **One loss of data was found, before it landed. No run on the main line lost data or gave a wrong answer.**
A commit marked * was not on the main line. The programs before fcd32e7 were stripped, so the lab refused to set their clocks; that spoilt an episode in each of the two runs marked †.

**The loss.** In the witnessed way, a gateway logged its claim beside the leader's look for its segments. If those had gone to a copy of the bucket, and the catalog was lost just then, the rebuild believed the claim.
It released the acknowledged version, and the collector deleted that. Reading found it, and the trial `misled` showed four keys that gave 503 for good. Such a key is now put in doubt, with both versions kept.

**One miss.** A copied part through an agent got 503 under one gateway's pause, because its source was deleted between the two tries. Nothing wrong took effect, but P23 had no such exception. a14841a fixes it. A repeat still gets 503 if its first try took effect and its upload or bucket is gone.

| commit | seed | recording | calls | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| fdd05c3 | 178166182 | zones, slow nodes and `staged-*`, before any of them was built | 4,525 | 25 | **failed**, as it should: `status` named nothing, and agents waited. Also one stall |
| a8f8b54* | 1, 2389 | checker, `--linked`, without its excuse for an overwrite | | | both hold |
| a2cc7e8 | 304013445 | zones killed and cut, no cache | 5,638 | 30 | holds |
| 05b4e09 | 352463267 | `--wide`, no cache | 7,443 | 26 | **failed** for one agent's 503, before agents repeated writes |
| a49ff19 | 392343814 | slow nodes, and nodes without the bucket | 16,324 | 12 | **failed by the judge's fault:** it overlooked a capital letter in `status`. From 10 s on, none of 306 small reads took 200 ms |
| 910e78f*† | 321442607 | staged writes, direct | 11,498 | 28 | holds |
| 0a5b23b | 808954047 | checker, witnessed, `--transfers --linked --retries --parts` | | | **failed:** 41 stalls of up to 4.8 s. During 34 of them the bucket's own clients stalled for 3 s too, so those were the machine's. The other 7 were not traced |
| 3f4e29a* | 345372378 | 60,000 objects, and many rebuilds | 3,606 | 28 | **failed as proving too little:** under 50 PUTs were acknowledged in one of the buckets |
| 941ec0d* | 1, 2, 17280, 21875 | checker, the suite's two runs with agents and paused gateways | | | all hold. But writes through agents stalled for up to 2.85 s, so agents now leave a silent gateway sooner |
| 799dabb | 854194338 | checker, six gateways in three zones, on three cores beside the suite | 20,637 | 112 | **failed:** 22 stalls of up to 4.6 s. All began a second or more before the cut, which points to the cores |
| 799dabb | 879510556 | witnessed, 22,000 objects, every disk wiped behind a checkpoint | 4,386 | 18 | holds |
| 827eefa† | 580773122 | `--wide --zones`, with TLS | 13,292 | 51 | **failed** for the miss above |
| fcd32e7 | 372213318 | witnessed: clocks, proxies, a lost entry, a storm | 8,577 | 42 | **failed** for [two false alarms](../test-changes.md#the-recorder-after-staged-writes). The same record holds under the mended judge |

| trial | commit, and seed | verdict |
| --- | --- | --- |
| `misled` | dfeb063*, 529112801 | **failed:** the loss above |
| `misled` | 05b4e09, 469669634; 4df1410*, 232055908; ced76ec, 383054690 | holds |
| `staged` | fdd05c3, 910571323 | **failed as proving too little** |
| `staged` | dfeb063*, direct, 990108550; 4df1410*, witnessed, 30347916 | holds |
| `repeated` | fdd05c3, 50395251; dfeb063*, 320480097 | **failed:** the first for 32 refusals, as it should, and the second as proving too little. The trial then got its proxy |
| `repeated` | 910e78f*, direct, 76170086; 85ba007, witnessed, 252975645 | holds. In the first, 147 writes were undone between their tries |
| `migration` | fdd05c3, 245816373 | **void:** the trial never ran out of steps to kill |
| `migration` | from 662a557 to 94703c6, 388957477, and to 0a5b23b, 599505557; from ced245f and 20a6b0f to 0a5b23b, 508154962 and 672995947; from 45033b0 to 5df0936*, 687168431, and to 85ba007, 812984368 | holds |
| `history` | 3f4e29a*, 166052395 | **failed:** members did not serve the call that saves tables, so a lost entry was not repaired. Its author had fixed that by e29cda0*, where the same seed holds |
| `liar` | 94703c6, 285789215 | **failed by its own fault:** it spoke the old protocol. It holds at 05b4e09, 985760118 |
| `doubled` | 0a5b23b, 423846902 and 496495034 | **failed by its own fault**, twice: it was older than the looks by HEAD, and than keys in doubt |
| `putback` | 85ba007, 638389172 | **failed** for [a key in doubt](../test-changes.md#the-recorder-after-staged-writes). It held at 0a5b23b, 867051277, and with a wait at fcd32e7, 638389173 |
| `vanishing`, `overwritten` | 94703c6: 495868991, 261894973 | hold: 53 linked downloads ended whole across a change |
| `operate`, `withdrawn` | 05b4e09: 679910764, 412826864 | hold |
| `history`, `doubts`, `log`, `limits`, `notes`, `twins` | 0a5b23b: 844204308, 590842484, 163652674, 98952344, 688809970, 692207359 | hold |
| `garbage`, `stutter`, `astray`, `doubts` | 941ec0d*: 885198506, 324042693, 170973894, 494478726 | hold |
| `damaged`, `disk` | 3f4e29a*, 814605763; 799dabb, 937154881 | hold |
| `dates`, `collector`, `cleanup` | 85ba007: 496728024, 85711446; 827eefa, 859252513 | hold |

The upgrade tests passed at 0a5b23b with the programs of all six earlier formats. Of the outside cases, these held: all 25 of linked buckets at 94703c6, the agents' 8 at 05b4e09, and the first 16 at 827eefa.
Of the log's 8, five held at 0a5b23b, and three need a lost entry, as before. Of the 71 about lost data and wrong answers, 58 held at 827eefa. Five more held at fcd32e7 with programs whose clocks could be set, and
[eight no longer fit](../test-changes.md#the-recorder-after-staged-writes). Those that need packet filters of their own were left out, as were nearly all about failed requests and the operator's tools.

### After the last fixes

All of these held.

| commit | seed | run |
| --- | --- | --- |
| 8a6e8b3 | 628852988 | recorder, direct, `--wide`: 6,958 calls and 31 faults |
| 8a6e8b3 | 440902373 | recorder, witnessed, no cache, `staged-*` and faults of one node: 5,627 calls and 31 faults |
| 8a6e8b3 | 827095633 | `repeated`, witnessed |
| ced76ec | 985895128, 564296993, 316301497, 66529723 | `staged` in the direct way, `doubts`, `doubled` and `putback` |
| ced76ec | | the upgrade tests, with all six earlier programs |

**Not tried:** a soak, `make planted` beyond seeing that every bug still compiles, a lazy start of a catalog that takes long to download, two builds of different levels, expiry in hours, fair shares, and the shedding of load.

The suite's simulation still failed at 8a6e8b3. At seed 298 of `TestRepeatedSeeds`, in three runs of three, one gateway did not read after the faults. Its error, shown once, was that the bucket had gone back to an earlier state, while another gateway read both keys.
Seed 793 of `TestUploadSeeds` fails now and then, with one more entry after the rebuild than before. Neither was traced here.

## Caps, backups, levels, lazy starts and growth

Everything shared three cores, on a machine whose load was 30 to 130. A run marked † had three or more other clusters on those cores. **One run deleted an object wrongly. No other lost data or gave a wrong answer.**

| found | state |
| --- | --- |
| `mayfly expire` with a control character in its prefix set the rule for another prefix, whose objects were then deleted | fixed |
| [A replay swamped a bucket that queues](../bugs/replay-swamps-a-slow-bucket.md), and a backup threw its whole replay away for one late entry | fixed |
| An agent's 503 for a linked write named the healthy gateway, which would have failed every soak | fixed |
| Three members of an earlier level tried to rebuild for ever, and did not exit | fixed |
| [An agent waits for as long as a proxy holds a write's answer](../bugs/agent-waits-for-a-held-answer.md) | open |

**What these trials missed.** Reading later found three bugs that need a pause at one exact step, or a policy that changes between two tries: in [a backup](../bugs/paused-backup-deletes-a-kept-version.md), an export and a repeated DeleteObjects. `backup` and `repeated` had held with all three present.

| commit | seed | recording | calls | faults | verdict |
| --- | --- | --- | --- | --- | --- |
| 0d08e8c | 198119913 | direct, `--wide`, faults of the commit path | 6,253 | 21 | holds |
| 0d08e8c | 510001 | checker, on ten nodes started by hand, beside two other clusters | 16,160 | 10 | **failed:** 21 stalls or late refusals, and 16 linked 503s, at least some for the wrong name above |
| 4478479 | 510002 | checker, `--linked`, a paused gateway | 2,060 | 3 | holds |
| 58e5817 | 49367532 | witnessed, no cache, links of 1 Gbit/s | 4,521 | 23 | holds |
| a99dd71† | 490654343, 842575220, and a third | checker, 20 s with each of the soak's three sets of clients | 13,927 | 9 | **two failed**, with 1,142 stalls, refusals and lacks of evidence |
| ac64c60 | 463944216, 455278796, and a third | the same, alone | 47,415 | 104 | **two failed:** one as proving too little, and the one with 300 clients for 71 stalls and 3 refusals. Its healthy gateways missed probes, which points to the cores |
| 015f0f4 | 865924686 | direct, `--wide` | 7,044 | 17 | holds |
| 015f0f4 | 111243526 | witnessed, `--wide --zones`, no cache | 4,629 | 31 | holds |

| trial | commit, and seed | verdict |
| --- | --- | --- |
| `hours` | 72d2660, 513823931; 58e5817, 752377210 | **failed** for the prefix above; then holds |
| `budget` | 72d2660, 562298225 | holds: 1.00 of the budget, 1.00 without a gateway, and 1.06 while instances die |
| `flood` | 72d2660†, 474596375; 819ac48, 60473336 | **failed**, since the quiet user once waited 5.9 s; alone it holds, with 0.37 s. Weights of 3 to 1 gave 3.1 for GETs and 2.3 for PUTs. A flooder's admitted request took up to 13 s |
| `quota` | 0d08e8c, 642411 | holds, with exact accounts |
| `lazy` | 72d2660†, 55788647; 4478479, 41192550 | **failed as proving too little:** a part that the replay needs stops the whole rebuild. It then got a fresh checkpoint and parts without an index, and holds |
| `levels` | 72d2660†, 464315352; 58e5817, 52079328 | **failed** for the swamped replay; **failed** for the three members. With that fixed, at 956b236, the same seed holds |
| `backup` | 43b7b0d†, 119136364 | **broken off** after 11 minutes: three backups gave up, and a rebuild took 67 s |
| `backup` | 58e5817, the same seed; 015f0f4, witnessed, 310360842 | holds |
| `export` | 43b7b0d, 637584444; 58e5817, 69367008 | **failed by its own fault:** it wanted keys with `..` in a bucket that is not on S3, and those are reported. Then holds |
| `repeated` | 0d08e8c, 220382165; 015f0f4, 387217296 | holds; **failed** for the held answer. Its rebuilds took up to 92 s behind the trial's proxy on [full cores](../bugs/full-cores-fail-requests.md), since each leader took the bucket for lost and handed over |
| `staged` | 015f0f4, direct, 766208912 | holds |
| `liar`; `overwritten`, `vanishing` | 4478479, 121589247; cfddab2: 52685430, 216146547 | hold |
| `steady` | 72d2660†, 302736087; 819ac48, witnessed, 497112925 | both hold: see below |

The builds 0d08e8c, 43b7b0d and cfddab2 were the main line of that time with tests added.

**Growth.** In the first run two members went from about 100 to 160 MB, mostly in one jump, which the judge lets pass. Pebble's memtables were the likely cause, so the trial now fills them first.
In the second, the three parts of the last 20 minutes had 192, 199 and 198 MB on the largest member, and 117 to 127 MB on the gateways. Descriptors stayed level. Each member's disk rose once, by a second file of etcd's log, of which two are kept.
The load is 9 objects a second, so a leak of under about 2 kB an object would pass.

**Outside cases.** Of the 108 of A2, C, D, E and the defaults, 101 held at 72d2660†. Two failed on times, and held alone at 819ac48. The two of many parts hold with [a new set-up](../test-changes.md), and three had lost their meaning before.
All 27 of linked buckets held at 956b236. Of group A only A2 and nine others were run again. Of the 32 defects, 29 held, and the three of salvage need a lost entry, as before.

**Planted bugs.** All still apply at 956b236. Of 21 that were run at ac64c60, 20 were caught. The other [has a harsher plan now](../test-changes.md), and is caught.

**The simulation's runs differ for one seed, and random ids are not why.** With those fixed and one thread, 15 runs of seed 494 still gave 14 traces. Each first parts where one goroutine begins a request in the very instant in which another cancels it, or the like: Go orders those, and a request that is sent draws a fault.
Letting each call wait a nanosecond only moved the places, and was dropped. Seed 494 passed 100 runs of 100, so its one failure is still unexplained; it came before the fix of the opening, which would explain it.
`TestASlowRequestDelaysTheCommitsBehindItLittle` gave the same figures in three runs, and at worst 238 of its 260 ms.

**Not tried:** a whole soak, the other 28 planted bugs, an export to S3 itself, a backup that the server copies, and `usage` against the bill.

## Writes that leave a slow gateway, cached tails, long copies, and the soak's clusters

Everything shared four cores, mostly with two to four other clusters. **No run lost data or gave a wrong answer.** Commits are those that the builds rested on.

| found | state |
| --- | --- |
| [A repeated write's result named no entry](../bugs/recall-names-no-entry.md). Across an election two writes got 503. By reading, one could also skip its confirmation | fixed |
| Without the bucket, a copy through an agent outlasted its 10 s, since giving up a try cleared the deadline | fixed |

| commit | seed | run | verdict |
| --- | --- | --- | --- |
| 38f739c | 481493152 | recorder, direct, `--wide`, faults of gateways: 6,651 calls and 18 faults | holds |
| 448508c | 599611760 | recorder, witnessed, `--wide --zones`: 4,004 and 20 | **failed on P153 alone:** 2 of 16 small reads took over 200 ms, on full cores. Not traced |
| 21cf26b | 33561500 | recorder, direct, `--wide`: 7,957 and 19 | holds |
| 21cf26b | 108291515 | recorder, witnessed, `--wide --zones`, no cache: 5,313 and 26 | holds |
| 38f739c | 23160885, 268890258 | `outpaced`, direct | **void**, for a slip in the trial; then **failed:** two of six slow gateways took over 10 s to find out, on full cores. All else held, with 71 repeats |
| 21cf26b | 734236728 | `outpaced`, witnessed | holds, with 122 repeats |
| 38f739c | 284800560 | `tails` | holds |
| 1fa3fd0, 21cf26b | 172051416 | `repeated`, direct | **failed** for the first bug; then holds. The election had come by chance, so only the unit test shows the fix |
| 1fa3fd0, a1cfb21 | 299076153 | `lengthy` | **failed by [its own fault](../test-changes.md)**; then holds |
| a1cfb21 | 78792285 | `backup` | holds |
| f189a37 | 73267314 | recorder, direct, faults of gateways, agents and instances: 3,582 and 15 | holds |

**The soak's clusters**, one at a time on four cores, with their load scaled to those. All but `crowd` played one tour, without the long episodes.

| cluster | commit, and seed | operations | verdict |
| --- | --- | --- | --- |
| `direct` | abceee1, 487416584 | 153,893 | **failed** for the copy, 107 stalls and a recovery of 26 s. Two outside cases had filled its cores |
| `direct` | f689cbf, 944526626 | 182,696 | holds |
| `witnessed` | abceee1, 920802390 | 98,138 | **failed** for 38 stalls, all while those cases ran. It then used 40 % of its cores, so its rate was raised by half |
| `linked` | abceee1, 264296907 | 142,733 | holds |
| `crowd` | abceee1, 613504681, and a second | 32,905 | **failed as proving too little** in one minute; holds in three |

**Planted bugs**, at 38f739c. Of the 28 that had not been run, 26 were, and 23 were caught at once.
Two of the three that escaped [got longer runs](../test-changes.md). That of a bucket's tags was then caught.
That of a shared segment failed the checker each time, but by its own rule only in the third run, so it depends on throughput. **"An expiry that deletes a later version" escaped twice**, once on starved cores and once in a sound run with 30 expiries. A third run, alone, caught it, so that is a matter of chance. `TestExpiryYieldsToAChangeMadeSinceItJudged` also fails with it.
The two about a leader that stalls were not run. "Acknowledging before the bucket has the data" had lost its line by a1cfb21; it was moved, and is caught.

**Outside cases**, at 38f739c. All 54 of group A hold in their ported form, and 29 of the 32 defects. These do not run or hold as they were written:

| cases | why | what [replaces them](../test-changes.md), with a second reading |
| --- | --- | --- |
| the 25 of `linked.py`, `linked-read-stays-stale`, `failed-linked-complete-is-logged-as-a-success`, `expired-link-credentials-on-a-head` | a link that is written must be on S3 | the same with `is_s3` |
| `killed-leader-leaves-half-an-entry` | its entry has become smaller | the same with 40 kB |
| `many-parts-exhaust-a-gateway`, `-an-agent` | a Complete compares its segments' sizes | the same with holes |
| `fsck-hides-the-lost-writes` | a second entry names the write | `TestSalvageNamesAllThatTheSweepWillDelete` |
| `older-agent-passes-on-421` | those agents are no longer served | `TestACrowdOfReadsIsTurnedAwayWith421` |
| six Go cases of salvage and late writes | they do not compile | five tests of the project's own |
| two Go cases of DeleteBucket | `etcdkv` is gone | the same with today's KV, which were not run again; and [three tests](../bugs/slow-scan-stops-the-log.md) |
| the three defects `salvage-*` | the entry's copy mends the loss | `TestSalvageOfRandomHistoriesWithoutEachEntryInTurn` |
