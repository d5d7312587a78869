Stands

# A flood of small reads on one core

## The problem

8,000 clients read 64 kB from a gateway on one core, and try again about a second after a refusal. That is 8,800 requests a second, and `make full-cores` demands that none is refused later than after 1 s.
At 5f9b1a43 a request cost 125 to 150 µs, so the line formed before any was read, and the slowest refusal took 1.2 to 1.9 s.

The mean wait was only a fraction of that. The collector's slack was 48 MiB, and requests allocated over 100 MB a second, so by arithmetic it ran at least twice a second. Each time it walked the stacks of 8,000 connections and shrank them, and they grew again for their next request.
That was 15 to 20 % of the core, in bursts during which little else moved.

## What was changed

| change | gain |
| --- | --- |
| **Each goroutine adds 32 KiB to the collector's slack.** Up to 1,500 goroutines nothing changes, and the memory limit holds as before. | The collector and growing stacks went from 15 % of the core to 8. By itself it passed the test: 5,408 were served within 1.2 s, and 29,822 refused within 0.18 s. |
| A refusal's XML is made once. | 2.4 % of the core, and a sixth of the bytes allocated. |
| The access log's buffer starts at its last size. | 7 % of the bytes allocated. |
| Signed headers without blanks are not split into words. | At most 2.3 % of the core. |

The last three figures are those steps' shares in a profile before the change. They are too small to see in the test, whose count of served reads varies fivefold with the machine's other load. The last two also apply to every request that is served.

[An earlier try](bugs/full-cores-stall-requests.md) with five times the slack had not helped enough, before the entrance had places, and with a refusal at 190 µs.

*A wrong guess:* [parking the idle connections](trials/park-above-16-mib.patch) should have left the collector next to nothing to walk. In two runs each, in turn, it served about 2,100 reads where 4,500 were served without it, and refusals were slower.

| option, not built | why not |
| --- | --- |
| Hold each refusal for half a second, so that clients come back less often | It passes the test by making refusals slower. |
| Refuse below net/http, by the connection's last user | It would halve the cost, but the access log would name a user who had not shown a signature. |

## What is left

The test passed five runs of five by itself on six cores of a busy machine, with refusals within 0.14 to 0.42 s. Beside three other cases of the test, on a machine of 32 hyperthreads, it passed nine of twelve.
In the three others the core answered under 7,000 requests a second, and the slowest refusal took 1.07 to 1.29 s.

A refusal's write takes 13 % of the core, its read 7, net/http's parsing 8, the signature 10, and the access log and metrics 6. On a core that is a third slower the refusals alone would fill it again.
