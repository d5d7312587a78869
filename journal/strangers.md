# Strangers: at a gateway's address, with a ticket, and with no key

A review of the agent at 662a557 reproduced each of these holes on a running cluster.

## A stranger at a gateway's address

Over plain HTTP, a gateway was killed and another program took its port. It failed every probe, but an address that had once answered
stayed in use as a last resort. When the other gateway died too, the agent sent the stranger a PUT and passed on its 200.

The wrong guess was that an address is a gateway's identity. The options were:

| option | why not, or why |
| --- | --- |
| Never use an address that fails its probes | A stranger that comes between two probes still gets half a second of requests, and one that imitates the status gets them all. |
| Demand HTTPS | It gives up splicing, and another store with the same certificate would still pass. |
| A proof on each answer | The body has been sent by then, unless every write waits for a round trip. |
| **A proof on each connection** | Chosen. A stranger cannot inherit a connection. It costs one round trip when a connection is opened, and none when one is reused. |

The proof is an HMAC of a fresh challenge and the gateway's status, under the agent's secret key, which is the only secret that the two
share. The status names the gateway's own address, because a stranger could otherwise have a live gateway answer the challenge. The probe and the
greeting are one call, so the table of gateways no longer deals with clusters at all.

An agent used to follow its `--gateway` address to whichever store answered there. It now keeps to the first. For that reason the store's name
is now derived from its id, and no longer from the cluster secret, which an operator may change.

What remains: an attacker who can alter traffic on its way, or who knows the agent's secret key, is stopped only by HTTPS.
