# The whole peak in three zones, on separate machines

## The question

One machine of 32 cores holds a fifth of the peak, and is 97 % busy in its bursts. So its slowest reads partly measure the host. It also has only two gateways in each zone,
where a burst of large reads fills every link at once, and its bill is scaled up from a log that would not grow so.

What are the p99s and the bill when 30 gateways and 5,000 instances carry the whole peak, through the storm? And does losing the leader's zone then fail or stall anything in the other two?

The run writes about 1 TB into instances, which sets the size of the cluster. [The recipe](../docs/testing/benchmarks.md#on-separate-machines) was first tried at a fiftieth of the peak, in 13 network namespaces on one machine.
