Stands

# The reads that wait for a lost packet

## The problem

At a fifth of the peak, small reads have a median of about 50 ms and a p99 of about 300, in [both builds](runs/results-of-earlier-builds.md#a-fifth-of-the-peak), even on a calm host. That is a usual slow read, and TCP's timeout of 200 ms.
[Bounds on buffers and turns at the links](the-peak.md#lost-packets) made losses rarer, but a run still drops thousands of packets, and relays have added senders. That those reads are the ones that lost a packet is inferred from their length, and was not traced.

## Options

| option | verdict |
| --- | --- |
| Pace small downloads too | It was tried, and made their p99 longer. |
| Hedge a block that is silent for 30 ms | It cannot tell a lost packet from a wake-up or a queue, and doubles the work just when links are full. |
| `rto_min` in the machines' routes | It works on any kernel, but users must set it, and functions cannot. |
| **`TCP_RTO_MIN_US` at 20 ms on each socket** | Chosen, for peers within 5 ms that are not on loopback. It needs Linux 6.15. It does not cover a lost SYN, or what the bucket sends. |

The lab slowed that timer in each machine's route, which overrides a socket's own. It now slows the system's setting, and the overlay slows the product's 20 ms. Beyond ten times the kernel refuses that, so `make crowd` does not have it.

## Its gain by itself

`make peak PEAK='--reads 0 --seed 212'`, without it and with it in turn, three times each, on 32 cores. The p99s are in ms, and no operation failed.

| | the bare bucket | 200 ms | 20 ms |
| --- | --- | --- | --- |
| withheld, % | | 1.1, 1.6, 3.6 | 1.3, 0.2, 0.1 |
| small, one stream | 750 | 158, 193, 237 | 186, 138, 227 |
| ten ranges | 146 | 140, 202, 231 | 162, 110, 221 |
| AWS CLI | 250 | 147, 199, 239 | 184, 130, 243 |
| medium, one stream | 5,707 | 612, 549, 596 | 479, 515, 457 |
| ten ranges | 644 | 397, 415, 363 | 317, 426, 333 |
| AWS CLI | 1,034 | 535, 478, 562 | 417, 450, 376 |
| large, one stream | 20,974 | 1,470, 961, 1,001 | 1,019, 968, 948 |
| ten ranges | 2,171 | 1,045, 1,071, 1,129 | 1,050, 1,011, 1,074 |
| AWS CLI | 3,440 | 1,030, 936, 905 | 896, 898, 891 |
| small uploads' p99, over the bucket's | | 1.58, 1.41, 1.32 | 1.27, 1.23, 1.19 |

The small medians were 43 to 51 ms, and the bill $120 to $121, in all six.

**The guess was wrong for small reads**, whose p99 did not move: one run has 221 to 243 with the short timer, on a calm host. Medium reads in one stream and by the CLI gained about a fifth, and uploads' p99 a little,
though the old build lost more of its cores. The change stays for those. The three ways of reading share each run's small p99, which points to one moment that delays them all, and not to single packets. `--slowest` would show it.
