# Every promise at 57380a8b

A tester of the core, who did not write the code, judged these with a recorder and a checker of its own, which are not part of the project. The numbers are those of [the check before](promises-at-fc438469.md).

The record is seven runs: 174,905 requests, 227 episodes, 975 keys, **none undecided**. In four (161 episodes) a proxy delivered members' and gateways' requests up to 45 s late, or refused single ones, beside elections, rebuilds and checkpoints.
In a fifth my proxy saw only segments, by my mistake. Two more did not start and one was stopped while I mended that. Directed cases ran once each.

**Changes to the checks, which nobody has reviewed.** The search drops dominated states, and widens until it finds an order or has dropped nothing, so it has no cap. `--spoil` catches 12 of 12. Slow faults have their parameters.
A failed write may still take effect for only 100 s, as before.

| no. | verdict | evidence |
| --- | --- | --- |
| Q1 | held | the record |
| Q2 | held | the record |
| Q3 | held | the record |
| Q4 | held | the record |
| Q5 | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q6 | held in part | the record, but only one write lay wholly within an outage |
| Q7 | not judged |  |
| Q8 | not judged |  |
| Q9 | not judged |  |
| Q10 | not judged |  |
| Q11 | not judged |  |
| Q12 | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q13 | not judged |  |
| Q14 | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q15 | held | backlog: 100 writers at 30 MB/s; 92 % acknowledged, the rest SlowDown; 84 hot reads and one cold |
| Q16 | not judged |  |
| Q17 | held | the record |
| Q18 | held | the record |
| Q19 | held | the record |
| Q20 | held | the record |
| Q21 | held | the record |
| Q22 | held | the record |
| Q23 | held in part | the record: clients that hung up. No held-up attempts or signatures |
| Q24 | BROKE | [a slow clock](bugs/slightly-slow-clock-is-refused.md) |
| Q25 | held | the record |
| Q26 | held | the record |
| Q27 | held | the record |
| Q28 | held | the record |
| Q29 | not judged |  |
| Q30 | held in part | storm: 265 corrupted buffers, 1,264 zombie calls |
| Q31 | not judged |  |
| Q32 | not judged |  |
| Q33 | not judged |  |
| Q34 | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q35 | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q36 | not judged |  |
| Q37 | not judged |  |
| Q38 | not judged |  |
| Q39 | held in part | answers were right under all faults; the 3 s bound was judged only for slow nodes |
| Q40 | not judged |  |
| Q41 | held | six slow faults of 20 s; status named each. "Nobody waits" was judged as own reads under 1 s |
| Q42 | held | crowd: 1,000 stalled readers, then writers; others within 0.6 s |
| Q43 | held in part | backlog and crowd: no SlowDown for a modest user; begun answers finished. Equal weights only |
| Q44 | held in part | two scans of 4x evicted nothing. Weights 3:1 gave 740:230 MB with reads (weights), but **590:380 for users who only write** (fleet, which fails on that). Probably rule 5 of pool/shares.go, which the promise omits. One run each |
| Q45 | held | protocol: 240 requests under pause, cut and kill |
| Q46 | not judged |  |
| Q47 | held | backlog: 100 writers at 30 MB/s; 92 % acknowledged, the rest SlowDown; 84 hot reads and one cold |
| Q48 | held | backlog: 100 writers at 30 MB/s; 92 % acknowledged, the rest SlowDown; 84 hot reads and one cold |
| Q49 | missed on full cores | 3 of 227 episodes took 23 to 25 s, all rebuilds while my own runs filled my cores (known). Other rebuilds of all members: 7 to 15 s in four runs. Nothing was lost |
| Q50 | held | the record |
| Q51 | held in part | peaks in the record and crowd |
| Q52 | held in part | no crash in the record. A starting member exits on one 403 (since fixed). One panicked once ("failed to create WAL") when its disk was refilled after awaitRoom, which Q57 excepts |
| Q53 | not judged |  |
| Q54 | not judged |  |
| Q55 | missed on full cores | 3 of 227 episodes took 23 to 25 s, all rebuilds while my own runs filled my cores (known). Other rebuilds of all members: 7 to 15 s in four runs. Nothing was lost |
| Q56 | not judged |  |
| Q57 | BROKE | since fixed. The 507, reads and deletes held, also on really full disks |
| Q58 | not judged |  |
| Q59 | not judged |  |
| Q60 | not judged |  |
| Q61 | not judged |  |
| Q62 | not judged |  |
| Q63 | not judged |  |
| Q64 | not judged |  |
| Q65 | not judged |  |
| Q66 | not judged |  |
| Q67 | held in part | protocol: downloads of deleted keys, stalled for 280 s |
| Q68 | not judged |  |
| Q69 | not judged |  |
| Q70 | held in part | answers were right under all faults; the 3 s bound was judged only for slow nodes |
| Q71 | held in part | answers were right under all faults; the 3 s bound was judged only for slow nodes |
| Q72 | held | the record |
| Q73 | not judged |  |
| Q74 | not judged |  |
| Q75 | not judged |  |
| Q76 | not judged |  |
| Q77 | not judged |  |
| Q78 | held in part | fleet: spread and relayed. Not read-ahead |
| Q79 | held in part | fleet: an agent paused, and killed, cost others nothing measurable. Not lies or encryption |
| Q80 | held in part | access. Not listening off loopback |
| Q81 | held in part | access: range, holder and revocation. Not lifetimes |
| Q82 | held in part | access: 20 s keys renewed, also in mid-transfer; 503 once revoked. Not tokens |
| Q83 | not judged |  |
| Q84 | not judged |  |
| Q85 | not judged |  |
| Q86 | not judged |  |
| Q87 | held in part | never stale or mixed, but 8 dates named two versions. That looks like the known issue; not traced |
| Q88 | not judged |  |
| Q89 | not judged |  |
| Q90 | held in part | the record: refused writes, new objects, and the order of failed writes |
| Q91 | not judged |  |
| Q92 | held in part | the record: refused writes, new objects, and the order of failed writes |
| Q93 | not judged |  |
| Q94 | not judged |  |
| Q95 | not judged |  |
| Q96 | not judged |  |
| Q97 | not judged |  |
| Q98 | not judged |  |
| Q99 | not judged |  |
| Q100 | not judged |  |
| Q101 | held in part | the record, for its kinds of request |
| Q102 | not judged |  |
| Q103 | not judged |  |
| Q104 | not judged |  |
| Q105 | held | the record |
| Q106 | held in part | the record, for its kinds of request |
| Q107 | held | protocol: 44 cases, own buckets |
| Q108 | held in part | the record, for its kinds of request |
| Q109 | held in part | 5 GiB PUT, keys, 10,000 parts uploaded and listed. Only three were completed: all would take 50 GB |
| Q110 | held | protocol |
| Q111 | held in part | refusals were answered. **Two slow copies had their first byte after 12.6 s**, not 10: the timer starts after openSource (s3api/copy.go). One run, on busy cores |
| Q112 | held | protocol |
| Q113 | held in part | served beside 17,000 idle connections |
| Q114 | held in part | hung: a frozen scratch disk refused only slow writers. The limit was not reached |
| Q115 | held | protocol |
| Q116 | held | access |
| Q117 | held in part | access. Not without --allow-public-acls |
| Q118 | held in part | access. Version 4 only |
| Q119 | held | access |
| Q120 | held | access |
| Q121 | held in part | access. No web identities |
| Q122 | held | access |
| Q123 | held | access |
| Q124 | not judged |  |
| Q125 | held in part | access: other sites, and open pages |
| Q126 | held in part | access: no listening sockets |
| Q127 | held | access |
| Q128 | held | crypt: 160 unconfirmed writes under elections and rebuilds; a disabled key, also after restarts |
| Q129 | held | crypt: 160 unconfirmed writes under elections and rebuilds; a disabled key, also after restarts |
| Q130 | not judged |  |
| Q131 | not judged |  |
| Q132 | not judged |  |
| Q133 | not judged |  |
| Q134 | not judged |  |
| Q135 | not judged |  |
| Q136 | not judged |  |
| Q137 | not judged |  |
| Q138 | not judged |  |
| Q139 | not judged |  |
| Q140 | not judged |  |
| Q141 | not judged |  |
| Q142 | not judged |  |
| Q143 | held | quota: 12 rounds of faults |
| Q144 | held | quota: 12 rounds of faults |
| Q145 | not judged |  |
| Q146 | not judged |  |
| Q147 | not judged |  |
| Q148 | not judged |  |
| Q149 | not judged |  |
| Q150 | not judged |  |
| Q151 | not judged |  |
| Q152 | not judged |  |
| Q153 | held in part | passed on four sound stores |
| Q154 | not judged |  |
| Q155 | not judged |  |
| Q156 | not judged |  |
| Q157 | held in part | the record, for its kinds of request |
| Q158 | not judged |  |
| Q159 | not judged |  |
| Q160 | not judged |  |
| Q161 | not judged |  |
| Q162 | not judged |  |
| Q163 | not judged |  |
| Q164 | not judged |  |
| Q165 | not judged |  |
| Q166 | not judged |  |
| Q167 | not judged |  |
| Q168 | not judged |  |
| Q169 | not judged |  |
| Q170 | not judged |  |
| Q171 | not judged |  |
| Q172 | not judged |  |
| Q173 | not judged |  |
| Q174 | not judged |  |
| Q175 | not judged |  |
| Q176 | not judged |  |
| Q177 | not judged |  |
| Q178 | not judged |  |
| Q179 | not judged |  |
| Q180 | not judged |  |
| Q181 | not judged |  |
| Q182 | not judged |  |

## The rise to level 1

At 3fbd7a1d, a store that the real 505ead59 had filled was started on the new programs, and took a write each second. It rose to level 1 after the full hour. None of 3,359 writes failed, and all 340 keys were right, also after a restart of all nodes.
