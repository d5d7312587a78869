# The whole peak in one zone, with no cache

## The question

On one machine, [the slowest small reads meet moments when the lab's own cores are full](the-tail-at-the-peak.md#what-is-left), and five gateways meet sharper bursts than 24 would.
The goals are for the whole peak with no cache, where only [three zones with caches](the-peak-in-three-zones.md) have been run.

What are the p99s and the bill of 24 gateways and 5,000 instances, when no machine shares its cores? A home then knows fewer of the downloads behind a piece, so the bill may be higher than the scaled one.
The instances' 1 TB sets the size of the cluster.
