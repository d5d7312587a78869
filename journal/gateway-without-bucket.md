Stands

# A gateway that has lost only the bucket

A gateway whose route to the bucket failed stayed ready and logged nothing, so agents kept sending it writes. In a review of 662a557, 8 of 30 PUTs by boto3
failed all their tries beside two healthy gateways. The wrong guess was written in the code: that all gateways share the bucket's fate.

## Who is unready

| option | why not, or why |
| --- | --- |
| Unready whenever the bucket fails | In an outage for everybody, DNS would drop every gateway, and what is in memory could not be read. |
| Tell agents, and let them prefer gateways with the bucket | It does nothing for clients that use DNS. |
| Compare with the others' last reports | Reports are a second old, so in a general outage each gateway could believe that it is alone. |
| **Ask the others to probe now, and be unready if one succeeds** | Chosen. Agents and DNS already follow readiness, so neither needed a change. |

## What counts as lost

Each second a gateway looks at what the bucket has answered. If anything was answered and nothing rejected, it sends no probe. If it heard nothing, it reads
one key, which at list prices costs an idle gateway about a dollar a month. It also writes, but only after a rejection or while the bucket is lost, because a
policy may refuse writes alone. A probe that times out while other requests are answered does not count, or a bucket that is merely slow would make
gateways take turns at being unready. [`gateway/bucketwatch`](../internal/gateway/bucketwatch) has the rules. Agents get [an earlier warning](bugs/write-waits-at-a-gateway-without-the-bucket.md).

## What was measured

    mayfly check --only long-gateway-cut_bucket --duration 45s --up=--agents=3 --up=--gateways=3

This passed with seed 625384779, on a machine whose load average reached 137. It made two cuts of 20 s. Through agents, none of 26,538 reads failed.
Of 7,622 writes, 90 got 503, all at times when the checker allows that. On the other gateways nothing failed, and the longest stall was 0.26 s.
Nearly all those reads came from memory. So one more run, of 20 s with seed 625150994, had no instances and no cache. It passed too, and none of its
12,464 reads through agents failed.

## What remains

A gateway that had lost both the bucket and the other gateways stayed ready, and so did one whose writes vanished. [Both are fixed](bugs/gateway-whose-writes-vanish.md).
The lab has no fault that refuses one gateway, so that case has only a unit test.
