Record

# Every promise at 57380a8b

A tester of the core, who did not write the code, judged these with a recorder and a checker of its own, which are not part of the project. The Q-numbers are those of [all promises at 505ead59](all-promises-at-505ead59.md). Those in brackets are from [the list of promises](promise-list.md).

The record is seven runs: 174,905 requests, 227 episodes, 975 keys, **none undecided**. In four (161 episodes) a proxy delivered members' and gateways' requests up to 45 s late, or refused single ones, beside elections, rebuilds and checkpoints.
In a fifth my proxy saw only segments, by my mistake. Two more did not start and one was stopped while I mended that. Directed cases ran once each.

**Changes to the checks, which nobody has reviewed.** The search drops dominated states, and widens until it finds an order or has dropped nothing, so it has no cap. `--spoil` catches 12 of 12. Slow faults have their parameters.
A failed write may still take effect for only 100 s, as before.

| no. | verdict | evidence |
| --- | --- | --- |
| Q1 (P1) | held | the record |
| Q2 (P2) | held | the record |
| Q3 (P3/P4) | held | the record |
| Q4 (P5) | held | the record |
| Q5 (P19) | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q6 (P28) | held in part | the record, but only one write lay wholly within an outage |
| Q7 | not judged |  |
| Q8 (P69) | not judged |  |
| Q9 | not judged |  |
| Q10 | not judged |  |
| Q11 | not judged |  |
| Q12 (P17) | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q13 | not judged |  |
| Q14 (P19/P113) | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q15 (P30/P31) | held | backlog: 100 writers at 30 MB/s; 92 % acknowledged, the rest SlowDown; 84 hot reads and one cold |
| Q16 | not judged |  |
| Q17 (P1/P2/P152/P154) | held | the record |
| Q18 (P3/P15) | held | the record |
| Q19 (P4/P102) | held | the record |
| Q20 (P5) | held | the record |
| Q21 (P7/P104) | held | the record |
| Q22 (P7/P8) | held | the record |
| Q23 (P6) | held in part | the record: clients that hung up. No held-up attempts or signatures |
| Q24 (P129) | BROKE | [a slow clock](../bugs/slightly-slow-clock-is-refused.md) |
| Q25 (P9) | held | the record |
| Q26 (P10/P11) | held | the record |
| Q27 (P12/P13) | held | the record |
| Q28 (P14) | held | the record |
| Q29 (P16) | not judged |  |
| Q30 (P17/P105) | held in part | storm: 265 corrupted buffers, 1,264 zombie calls |
| Q31 (P103) | not judged |  |
| Q32 (P123) | not judged |  |
| Q33 | not judged |  |
| Q34 (P19/P111) | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q35 (P20) | held | storm: 400 of 479 killed in 55 s, 96 duplicates, a throttled bucket; 963 reads and 35 writes, none failed |
| Q36 | not judged |  |
| Q37 (P20/P112) | not judged |  |
| Q38 (P113) | not judged |  |
| Q39 (P21/P25) | held in part | answers were right under all faults; the 3 s bound was judged only for slow nodes |
| Q40 (P24) | not judged |  |
| Q41 (P153) | held | six slow faults of 20 s; status named each. "Nobody waits" was judged as own reads under 1 s |
| Q42 (P63) | held | crowd: 1,000 stalled readers, then writers; others within 0.6 s |
| Q43 (P160/P161) | held in part | backlog and crowd: no SlowDown for a modest user; begun answers finished. Equal weights only |
| Q44 | held in part | two scans of 4x evicted nothing. Weights 3:1 gave 740:230 MB with reads (weights), but **590:380 for users who only write** (fleet, which fails on that). Probably rule 5 of pool/shares.go, which the promise omits. One run each |
| Q45 (P26) | held | protocol: 240 requests under pause, cut and kill |
| Q46 (P28/P29) | not judged |  |
| Q47 (P30) | held | backlog: 100 writers at 30 MB/s; 92 % acknowledged, the rest SlowDown; 84 hot reads and one cold |
| Q48 (P30/P31) | held | backlog: 100 writers at 30 MB/s; 92 % acknowledged, the rest SlowDown; 84 hot reads and one cold |
| Q49 (P32/P38) | missed on full cores | 3 of 227 episodes took 23 to 25 s, all rebuilds while my own runs filled my cores (known). Other rebuilds of all members: 7 to 15 s in four runs. Nothing was lost |
| Q50 (P33) | held | the record |
| Q51 (P65/P66) | held in part | peaks in the record and crowd |
| Q52 (P34/P157) | held in part | no crash in the record. A starting member exits on one 403 (since fixed). One panicked once ("failed to create WAL") when its disk was refilled after awaitRoom, which Q57 excepts |
| Q53 (P69) | not judged |  |
| Q54 (P18/P106/P135/P151) | not judged |  |
| Q55 (P27/P163) | missed on full cores | 3 of 227 episodes took 23 to 25 s, all rebuilds while my own runs filled my cores (known). Other rebuilds of all members: 7 to 15 s in four runs. Nothing was lost |
| Q56 | not judged |  |
| Q57 (P44) | BROKE | since fixed. The 507, reads and deletes held, also on really full disks |
| Q58 (P39/P108/P126) | not judged |  |
| Q59 (P40/P107) | not judged |  |
| Q60 (P42/P125) | not judged |  |
| Q61 (P41) | not judged |  |
| Q62 (P43) | not judged |  |
| Q63 (P124/P140/P141) | not judged |  |
| Q64 (P45/P50) | not judged |  |
| Q65 | not judged |  |
| Q66 (P143) | not judged |  |
| Q67 (P46/P128) | held in part | protocol: downloads of deleted keys, stalled for 280 s |
| Q68 (P47/P134) | not judged |  |
| Q69 (P47/P134) | not judged |  |
| Q70 (P22) | held in part | answers were right under all faults; the 3 s bound was judged only for slow nodes |
| Q71 (P23) | held in part | answers were right under all faults; the 3 s bound was judged only for slow nodes |
| Q72 (P6) | held | the record |
| Q73 | not judged |  |
| Q74 (P36/P119) | not judged |  |
| Q75 (P35) | not judged |  |
| Q76 | not judged |  |
| Q77 (P79/P81/P148) | not judged |  |
| Q78 | held in part | fleet: spread and relayed. Not read-ahead |
| Q79 (P149) | held in part | fleet: an agent paused, and killed, cost others nothing measurable. Not lies or encryption |
| Q80 (P79) | held in part | access. Not listening off loopback |
| Q81 (P80) | held in part | access: range, holder and revocation. Not lifetimes |
| Q82 (P116) | held in part | access: 20 s keys renewed, also in mid-transfer; 503 once revoked. Not tokens |
| Q83 (P156) | not judged |  |
| Q84 | not judged |  |
| Q85 | not judged |  |
| Q86 | not judged |  |
| Q87 (P51/P52/P122) | held in part | never stale or mixed, but 8 dates named two versions. That looks like the known issue; not traced |
| Q88 (P52) | not judged |  |
| Q89 (P55) | not judged |  |
| Q90 (P114/P131) | held in part | the record: refused writes, new objects, and the order of failed writes |
| Q91 (P53/P115) | not judged |  |
| Q92 (P6/P137) | held in part | the record: refused writes, new objects, and the order of failed writes |
| Q93 (P101) | not judged |  |
| Q94 | not judged |  |
| Q95 (P54) | not judged |  |
| Q96 (P56/P131) | not judged |  |
| Q97 (P57/P130) | not judged |  |
| Q98 (P137) | not judged |  |
| Q99 | not judged |  |
| Q100 | not judged |  |
| Q101 (P58/P59) | held in part | the record, for its kinds of request |
| Q102 (P58) | not judged |  |
| Q103 | not judged |  |
| Q104 (P59) | not judged |  |
| Q105 (P60) | held | the record |
| Q106 (P16/P121) | held in part | the record, for its kinds of request |
| Q107 (P10/P11) | held | protocol: 44 cases, own buckets |
| Q108 | held in part | the record, for its kinds of request |
| Q109 (P61) | held in part | 5 GiB PUT, keys, 10,000 parts uploaded and listed. Only three were completed: all would take 50 GB |
| Q110 | held | protocol |
| Q111 (P62) | held in part | refusals were answered. **Two slow copies had their first byte after 12.6 s**, not 10: the timer starts after openSource (s3api/copy.go). One run, on busy cores |
| Q112 (P64) | held | protocol |
| Q113 (P68) | held in part | served beside 17,000 idle connections |
| Q114 (P67/P118) | held in part | hung: a frozen scratch disk refused only slow writers. The limit was not reached |
| Q115 (P70) | held | protocol |
| Q116 (P71) | held | access |
| Q117 (P72/P132) | held in part | access. Not without --allow-public-acls |
| Q118 (P73/P144) | held in part | access. Version 4 only |
| Q119 (P74/P75) | held | access |
| Q120 (P75/P147) | held | access |
| Q121 (P76) | held in part | access. No web identities |
| Q122 (P77/P132) | held | access |
| Q123 (P78) | held | access |
| Q124 (P82) | not judged |  |
| Q125 (P84) | held in part | access: other sites, and open pages |
| Q126 (P83) | held in part | access: no listening sockets |
| Q127 (P85) | held | access |
| Q128 (P86/P117/P138) | held | crypt: 160 unconfirmed writes under elections and rebuilds; a disabled key, also after restarts |
| Q129 (P145) | held | crypt: 160 unconfirmed writes under elections and rebuilds; a disabled key, also after restarts |
| Q130 (P170) | not judged |  |
| Q131 (P171) | not judged |  |
| Q132 (P171) | not judged |  |
| Q133 | not judged |  |
| Q134 (P170) | not judged |  |
| Q135 (P172) | not judged |  |
| Q136 (P172) | not judged |  |
| Q137 | not judged |  |
| Q138 (P142) | not judged |  |
| Q139 (P93/P133) | not judged |  |
| Q140 (P49/P155) | not judged |  |
| Q141 (P127/P139) | not judged |  |
| Q142 (P96/P162) | not judged |  |
| Q143 (P164) | held | quota: 12 rounds of faults |
| Q144 (P164) | held | quota: 12 rounds of faults |
| Q145 (P159) | not judged |  |
| Q146 (P48) | not judged |  |
| Q147 (P158) | not judged |  |
| Q148 (P89) | not judged |  |
| Q149 (P90) | not judged |  |
| Q150 (P119) | not judged |  |
| Q151 (P37/P110) | not judged |  |
| Q152 (P91) | not judged |  |
| Q153 (P92) | held in part | passed on four sound stores |
| Q154 (P94) | not judged |  |
| Q155 (P94/P136) | not judged |  |
| Q156 (P117/P150) | not judged |  |
| Q157 (P87) | held in part | the record, for its kinds of request |
| Q158 (P88) | not judged |  |
| Q159 (P97) | not judged |  |
| Q160 (P95) | not judged |  |
| Q161 (P109) | not judged |  |
| Q162 | not judged |  |
| Q163 | not judged |  |
| Q164 | not judged |  |
| Q165 | not judged |  |
| Q166 (P98) | not judged |  |
| Q167 (P146) | not judged |  |
| Q168 (P98) | not judged |  |
| Q169 | not judged |  |
| Q170 | not judged |  |
| Q171 | not judged |  |
| Q172 | not judged |  |
| Q173 (P120) | not judged |  |
| Q174 (P99/P120) | not judged |  |
| Q175 | not judged |  |
| Q176 (P100) | not judged |  |
| Q177 | not judged |  |
| Q178 | not judged |  |
| Q179 (P100) | not judged |  |
| Q180 | not judged |  |
| Q181 | not judged |  |
| Q182 | not judged |  |

## The rise to level 1

At 3fbd7a1d, a store that the real 505ead59 had filled was started on the new programs, and took a write each second. It rose to level 1 after the full hour. None of 3,359 writes failed, and all 340 keys were right, also after a restart of all nodes.
