# Measuring the peak

Every earlier figure was taken over loopback or from the simulated day, and neither limits a gateway's link. With links, the p99 of small
reads turned out to be several times the bare bucket's. `mayfly-lab peak` makes that repeatable. [The guide](../docs/testing/benchmarks.md#the-peak) has the method and the figures.

| question | choice | why not the other |
| --- | --- | --- |
| Give the simulated day links, or stop quoting its waits? | It prints no waits. | It would still have no processors and no TCP, and would have to follow each design of the data path. |
| When is a read due? | At a fixed delay after the upload ends, which the writer tells each reader. | With fixed times, a read either cannot follow its upload closely, or finds no file and is charged for the upload's delay. |
| How are sizes and readers drawn? | Each class's bytes are held to the rates, and the nearest of 200 draws of readers is kept. | A run of 20 s has about six files over 512 MB, each with 1 to 16 readers, so free draws would let the seed decide the load. |
| Which instant do slowed wall clocks share? | A fixed one, in 2026. | With the time of the build, programs from two builds would disagree by more than a signature allows. |
| Is TCP's timeout for retransmissions slowed? | Yes, on each route. | The links drop packets, and a timeout would otherwise cost 1/N of its real time. |

The notices make the load not quite open-loop: a store whose uploads are slow has its reads put off by as much. The report shows the rates that were
reached, and the uploads' times beside the bucket's.

The test machine lets a network namespace choose only BBR or Reno, so all figures are with its default, BBR. CUBIC, the usual default, has not been tried.

## The first runs

All are of commit `662a557`, slowed 4 times, with the default traffic, on a machine that other work kept busy. Cells are p50/p99 in ms for 10 to 64 MB.

| run | one stream | ten ranges | AWS CLI | GB-seconds per GB | the gateways' cores were busy, and with gateways |
| --- | --- | --- | --- | --- | --- |
| DNS | 695/5,089 | 524/2,788 | 586/3,411 | 200 | 88 to 97 %, and 22 to 36 % |
| DNS, under `nice -n -15`, as are those below | 265/1,087 | 172/734 | 184/921 | 72 | 91 to 96 %, and 29 to 46 % |
| the same, with TCP's timeout not slowed | 219/1,314 | 183/659 | 226/980 | 70 | 81 to 87 %, and 35 to 44 % |
| agents | 177/939 | 169/833 | 212/1,124 | 69 | 84 to 87 %, and 38 to 43 % |
| DNS, 8 gateways | 65/489 | 59/309 | 60/350 | 28 | 66 to 75 %, and 21 to 30 % |

Pinning a gateway to cores does not keep other processes off them. In the first run they starved it, and only 3.4 of the 5 GB/s were read. So the report shows both
shares. An earlier experiment with other traffic had billed 30 GB-seconds per GB. The slowed timeout was the first guess at the difference, and the third run rules it out.
The busy host is the next guess, and has not been tested.
