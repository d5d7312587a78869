Stands

# A stripe's home is the owner of its shard

**The problem.** Agents chose a block's gateway by the object's path, and a stripe's shard followed from its id. So every gateway talked to every instance.
At four times the peak, that is 20,000 sockets on each gateway, which is the whole limit of a process. Nearly every read also asked another gateway
where its chunks are (0.8 ms), and gateways raced each other to invoke.

**The design.** A stripe has a *position*, one of 65,536. Each shard of a zone has a range of them, and so has each gateway.
A plan tells the agent each block's position, and a status tells it each gateway's ranges.

## How to make the load even

Once bytes follow shards, whole shards are too coarse. The first three rows are arithmetic. The busiest gateway's load, over the mean:

| option | 5,000 instances, 18 gateways | a zone: 1,667 and 8 | 32 and 3 | what else |
| --- | --- | --- | --- | --- |
| whole shards of 128 | 1.35 | 1.14 | 3.00 | |
| whole shards of 32 | 1.03 | 1.06 | 3.00 | a shard in use keeps 18 instances warm, so a light load holds 2,826 and not 720; a batch has a quarter of the stripes; four times the claims |
| gateways in order along the positions | 1.00 | 1.00 | 1.00 | a death moves about a third of all homes, at any size |
| **whole shards, and the leftovers split** | 1.00 | 1.00 | 1.00 | a split shard has several homes, so `Locate` and `Place` stay remote calls for those |

`go test ./internal/fleet/ownership -run Homes -v` counts the last row:

| shards, gateways | stripes whose home is the owner | homes of a shard, and so sockets of an instance | homes that a death moves between survivors |
| --- | --- | --- | --- |
| 1, 5 | 20 % | 5.00 | 20 % |
| 8, 5 | 85 % | 1.50 | 16 % |
| 14, 8 | 89 % | 1.43 | 26 % |
| 40, 18 | 92 % | 1.40 | 12 % |
| 157, 72 | 93 % | 1.45 | 7 % |

A home that moves costs its readers one trip to the instances. Keeping the present owners would move fewer, but homes would then depend on the claims,
which change one at a time. They depend on the roster alone, so they change once.

## Writes

A part should arrive at its home. The first plan left the attempt's random number out of the position, so that an agent could work the home out from the
upload's id. It is simpler to let the gateway draw that number until the first stripe is its own: that also works for a PUT, and after an agent has failed over.
The first version drew for every write. A client that sends all to one gateway would then have filled only that gateway's shards, so only agents' writes are drawn.

What homes gain in a read's wait or in the bill was not measured by itself: [the young generation](young-generation.md) was built on them at once.

## Young stripes stay behind when a home moves

That a home which moves costs only a trip to the instances stopped being true with the young generation. At [the whole peak](where-the-time-goes.md), three gateways were passed by for being slow, and about 100 blocks waited 70 to 170 ms for the bucket.
All but one were of files under 1.2 s old, within a second of a departure. Their new home had no bytes, and the directory named either no holders or ones whose chunks were still on their way.
Most had moved between two sound gateways: one departure moved up to 12 of 40 shards.

| option | |
| --- | --- |
| Move fewer homes, by splitting only the leaver's ranges | It would not help when a gateway joins or drains, and every instance of a split shard would need more sockets. Not built |
| The former home hands over all its young stripes | They cross a link once more, whether or not anybody reads them. Not built |
| **For 2 s the new home asks the former one, which sends only what it has in hand** | An old stripe pays one round trip. The former home never fetches or waits for such a request, so two cannot wait for each other |

A former home that is slow or dead is not asked, so its own young stripes still come from the bucket. The directory is asked first, because a job joins its neighbours only after that, and during a shard's handover it can take 50 ms.

In one pair of small runs, in which one gateway of eight drained, the bucket sent 57 MB before and none after. That was `mayfly-lab peak --old 0 --storm 0 --share 0.05 --gateways 8 --gbit 6.25 --machines 8 --warmup 1s --duration 4s --fault gateway-drain --seed 5`, slowed 16 times on two cores.
At the whole peak, four changes of the roster then sent 13 blocks to the bucket, and no counted small read waited for it. The p99s hardly moved, since [starved machines set them](where-the-time-goes.md).
