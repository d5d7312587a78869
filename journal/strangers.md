Stands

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

## Tickets

A presigned URL of 3 s gave a ticket, and each renewal gave a fresh one of 15 minutes. Another user could so read a deleted object for ever, and keep
its bytes in the bucket. The wrong guess was that a ticket is no more than an open connection. A connection cannot go back to byte 0, and it ends when
its gateway restarts, which is how a key is revoked.

| option | why not, or why |
| --- | --- |
| Give tickets only to the key that signed the GET | Clients of an agent may sign with their own keys, and would lose their protection. That key could still renew for ever. |
| Allow only offsets that move forward | Gateways would have to share state for each download. The holder could have kept those bytes anyway. |
| End with the presigned URL | A download that began in time may outlast its URL, as on S3. |
| A flat 15 minutes | A slow reader of a large object would be unprotected for most of its download. |
| **An end that is fixed by the GET and grows with the body, and the signing key's fingerprint** | Chosen. A renewal now only renews the lease, so the agent no longer replaces its ticket. |

The rate of 100 kB a second and the cap of 6 hours are judgements, not measurements. Within its time a ticket can still be used to read its bytes again.
A download that outlasts it keeps its present connections, because it could not resume. The layout of a ticket changed, so while gateways are being
upgraded, old and new ones refuse each other's tickets.

## Callers with no key

**Tiny headers** took a gateway to 3.5 GB and an agent to 600 MB, because `net/http` limits a head's bytes but not its lines, and each line becomes an
entry of a map. **Idle connections** shut an agent, because a full listener refused every newcomer. Both servers had their own copy of that listener.
They now share [`connlimit`](../internal/cluster/network/connlimit/connlimit.go), which counts a head's lines and closes the longest idle connection to make room.
A lower limit on bytes alone would not do, since S3's own 8 KiB hold 2,000 tiny headers. A shorter timeout would only make the attacker dial faster.

With the lines limited, other shapes of head were tried. These are peaks of resident memory in MB, over plain HTTP, from one run each:

| stalled requests | a gateway, 16,000 of them | an agent, 2,600 of them |
| --- | --- | --- |
| 32 KiB of tiny headers | 250 | 51 |
| one line of 35 kB | 1,119 | 211 |
| 250 long lines | 1,423 | 244 |
| tiny headers in the same packet as an earlier request | 1,317 | 226 |
| a whole head of 250 long lines, and a body that never comes | 1,451 | **302** |

The last is over the agent's 256. Its limit on a head was lowered to 16 KiB, and heads of that size still took it to **262**. A plain connection is now
reckoned at 80 KiB and not 64, which admits about 2,000 of them, and that case takes 221.

**Requests whose bodies never came** could still fill a server, because those connections were not idle. A gateway now refuses a caller with no key without waiting for
the body, and from then on the connection makes room as an idle one does, at the agent too. Beside 17,000 such requests a gateway used to reset a newcomer, and now answers it.
What remains: a caller with a key can fill a server in this way, and so can anyone if public ACLs are allowed and something is open to all.

**Resumed reads** kept their ticket's share of the budget for XML until their last byte. They now give it back as soon as the ticket is opened.

**One control character** in a query came back in a header. The agent could not parse that answer, blamed the gateway, and tried the next. Gateways now
send a space in its place, in every header, since a presigned upload can store one as metadata too. The deeper fault was that a client's request could
change a gateway's health at all. That mechanism is gone: only probes count, and a request that meets a dead gateway moves on by itself.

## A run that proved too little

    mayfly check --seed 962555622 --slow-clients 250 --time-scale 1 --up=--gateway-cache=256MiB

This was run to see whether the new listener harms slow clients. Its first run never rebuilt the catalog, for the reason that d813326 mends. With that fix it
kept every promise, but failed the rule that a tenth of the bytes must come from instances: they sent 4.2 GB of 45.4. At 662a557 the same run only just passed, with 4.7
of 47.0. The gateways' caches serve the rest, and the share [lies on either side of a tenth](runs/third-review.md#the-two-runs-that-were-left-failing) from run to run.

## The bounds, port by port, at 72d26606

What a request without a valid signature can make a gateway hold is a small multiple of its 32 KiB of headers, and
an error is 16 KiB at most. A head of many lines is cut short, a query may have 256 parameters, and idle connections and refused strangers make room for new ones. At most 1,024 strangers' requests are kept at once, and if every connection has a request, the one whose client has been silent for longest, and for over 2 s, is closed.
The admin port serves 1,024 commands at once, keeps 256 more connections, and gives a caller without a login 10 s. With `--internal-tls`, a port for nodes keeps 256 unfinished handshakes, for 5 s. The link port keeps the latest 2,048 that have not proved themselves.
