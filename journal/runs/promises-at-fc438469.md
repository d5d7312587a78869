Record

# Every promise, checked at fc438469

A tester of the core, who wrote none of the code, recorded 115,871 requests in eight runs with 226 episodes of faults, and judged them with a checker of its own.
Six runs had the lab's faults, on own and linked buckets. Two killed leaders behind a proxy that delivered the bucket's requests up to 40 s late, refused them, or lost their replies. The rest comes from directed runs, mostly one each.

Of the tester's 182 promises, 57 held, 23 held as far as they were judged, 15 broke, and 87 were not judged.
They are grouped differently from [the list](promise-list.md), whose numbers are used here. A number counts as broken if any promise that it belongs to broke.

## Broken

| promises | by | shown in |
| --- | --- | --- |
| P1 to P3, P12, P13, P15, P39, P108, P124, P126, P140, P141, P152, P154 | [a rebuild that believed an empty server](../bugs/rebuild-believes-an-empty-server.md) | a directed run |
| P1, P2, P46, P93, P128, P133, P152, P154 | [a write in doubt that was committed again](../bugs/doubted-write-is-committed-again.md) | a directed run |
| P16, P48, P121 | [a leap of the bucket's clock](../bugs/buckets-clock-leaps.md) | a directed run |
| P24, P89, P90 | [a leftover probe](../bugs/leftover-probe-fails-all-others.md) | a directed run |
| P181 | [a short scan](../bugs/short-scan-evicts-hot-data.md) | a directed run |
| P21, P25, P182 | [a linked write that stalled for 3.46 s](../bugs/linked-write-waits-at-a-cut-gateway.md), which was known | the record |

## The others

| verdict | promises |
| --- | --- |
| held | P4 to P11, P14, P19, P22, P23, P26 to P34, P38, P44, P51, P60, P65, P66, P70 to P78, P84 to P87, P101, P102, P104, P111, P114, P122, P129, P132, P138, P144, P145, P147, P157, P163, P164, P194, P195 |
| held in the part that was judged | P17, P18, P20, P36, P37, P52, P58, P59, P61 to P64, P67, P68, P79, P80, P82, P83, P92, P105, P106, P110, P113, P116 to P119, P131, P135, P137, P149, P151, P153, P160, P161, P180, P184 |
| not judged | P35, P40 to P43, P45, P47, P49, P50, P53 to P57, P69, P81, P88, P91, P94 to P100, P103, P107, P109, P112, P115, P120, P123, P125, P127, P130, P134, P136, P139, P142, P143, P146, P148, P150, P155, P156, P158, P159, P162, P170 to P179, P183, P185 to P193, P196 to P211 |

It had five cores and no zones, so it did not judge speed, scale or cost. It ran no third-party clients, deployments or upgrades, and few of the operator's commands.
It did not record the fleet's placement, reach the agent's own limits, or damage the log. Its checker had no rule for most promises about links.

## Changes to its checks

The checker was changed once, after it had flagged a key for a cut-off of 100 s and left three undecided. None was undecided afterwards. Two directed checks were changed too. **Nobody has reviewed those three changes.**
