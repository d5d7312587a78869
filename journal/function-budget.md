Stands

# A budget for instances and their calls

Nothing capped the bill. `--max-instances` caps memory, but the dollars follow the traffic.

## Options

- **Refuse invocations in the hub.** One place, but callers take a refusal for a fault of the platform, probes would stop, and the platform would reclaim the whole fleet. A read would also fail while the bucket is down, though memory has it. Not built.
- **Have the callers ask.** Chosen. Four places do: a read, a refill, a move of young stripes, and the pool's repairs. A read's second try does not ask.
- **One purse for the cluster.** It would let a busy gateway use an idle one's share, for an exchange between all of them. Homes spread a zone's load evenly, so equal shares were chosen.
  With zones of unequal load, the store therefore spends less than the cap while some reads go to the bucket.

A gateway can save two seconds of its share. With an hour's savings, a burst could spend the whole hour in a minute, which is not what one who sets a rate expects. Neither value was tuned.

## Measured

Two gateways without caches and 40 instances, on a busy machine. boto3 sent eight requests of 10 MB a second, a fifth of them PUTs, and checked every byte. The dollars are from the stand-in's counters over 40 s. One run each.

| budget, dollars an hour | spent | bytes read from the bucket | failed |
| --- | --- | --- | --- |
| none | 0.1837 | 0 % | 0 |
| 0.0918 | 0.0909 | 56 % | 0 |

So half of the money serves 44 % of the reads. It was not run at the peak.
