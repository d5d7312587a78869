Record

# The peak and its limits, on separate machines

## The first loan: what one link carries

How little slow motion do these machines allow? Their traffic goes through tunnels that use their own cores. Eight machines of 2 to 8 cores send to each other for a few seconds.

When all sent to all, a machine of four cores moved 1.4 to 2.9 Gbit/s each way, and one of eight 3.1 to 3.7. A link of 25 Gbit/s therefore needs a slow motion of 16.

## The second loan: where the time goes

What do reads and uploads wait for at the whole peak, and how busy is each role? One machine holds a fifth of it, and its own full cores then set the tail.
The loan has 24 gateways, 48 pipelines' machines, and enough others for 5,000 instances with 300 GB and for the bucket's 200 GB.
While it is up, it also answers what a paused gateway and a paused leader cost at this size, and what twice the load does.

## The third loan: a zone that is cut off

A killed zone's ports refuse at once, and a cut one's are silent. What does the silence of ten gateways, 1,667 instances and the leader cost the other zones at the whole peak? One machine has only two gateways in a zone.
The run has caches and early parts, so its first half also gives their bill in three zones.

## The fourth loan: four times the load

What breaks when gateways get four times their share, and does their throughput grow with their number? One machine's own cores fill first, so it cannot say.
Two stores run side by side, with three gateways under half of the peak and six under all of it.
