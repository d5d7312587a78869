# Measuring the peak

Every earlier figure was taken over loopback or from the simulated day, and neither limits a gateway's link. With links, the p99 of small
reads turned out to be several times the bare bucket's. `mayfly-lab peak` makes that repeatable. [The guide](../docs/benchmarks.md#the-peak) has the method and the figures.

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
