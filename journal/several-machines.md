Stands

# Why this needs several machines

This entry is arithmetic. The measurements are in [docs/guide/scaling.md](../docs/guide/scaling.md).

## The problem

At peak the gateways take in 25 GB/s from instances and send it on, and take in 6 GB/s from writers
and send it twice: once to the bucket and, with parity, 1.4 times to instances. That is about
39 GB/s out. A 25 Gbit/s link carries 3.1. No single machine does this, and a single one would also
be the one thing whose failure stops 400 pipelines.

## Options

| option | why not |
| --- | --- |
| one proxy in front of all instances, as in InfiniStore | 13 times over its link, and its restart forgets everything |
| a proxy for each range of keys, with redirects | boto3 and the AWS CLI break on 307 |
| a proxy for each range of keys, with forwarding | every byte crosses two gateways |
| clients talk to instances | instances accept no connections, and clients must stay unmodified |
| **any gateway serves any key; instances dial all of them** | chosen |

The price is sockets: each gateway holds one for each instance, 5,000 of its 20,000 descriptors.

## What may be central, and what may not

Order must be decided in one place, so there is one commit log and one catalog. They see about a
thousand small records a second, and no bytes.

Placement must not be. The hot set is 4 million chunks, and a storm moves 600,000 of them in a
minute. So the slots are cut into shards of at most 128, each run by one gateway from its own
memory. A shard is wide enough to rebuild a lost instance in parallel, and a stripe never spans two,
so shards need no agreement with each other.
