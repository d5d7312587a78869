# The reads that wait for a lost packet

## The problem

At a fifth of the peak, small reads have a median of about 50 ms and a p99 of about 300, in [both builds](../docs/results.md#a-fifth-of-the-peak), even on a calm host. That is a usual slow read, and TCP's timeout of 200 ms.
[Bounds on buffers and turns at the links](the-peak.md#lost-packets) made losses rarer, but a run still drops thousands of packets, and relays have added senders. That those reads are the ones that lost a packet is inferred from their length, and was not traced.

## Options

| option | verdict |
| --- | --- |
| Pace small downloads too | It was tried, and made their p99 longer. |
| Hedge a block that is silent for 30 ms | It cannot tell a lost packet from a wake-up or a queue, and doubles the work just when links are full. |
| `rto_min` in the machines' routes | It works on any kernel, but users must set it, and functions cannot. |
| **`TCP_RTO_MIN_US` at 20 ms on each socket** | Chosen, for peers within 5 ms that are not on loopback. It needs Linux 6.15. It does not cover a lost SYN, or what the bucket sends. |

The lab slowed that timer in each machine's route, which overrides a socket's own. It now slows the system's setting, and the overlay slows the product's 20 ms. Beyond ten times the kernel refuses that, so `make crowd` does not have it.
