Stands

# Answering parts before they are durable

**Problem.** A durable part costs a trip to the bucket and the time of its segment, whatever the store does. htslib sends one part at a time, so [its floor](tuned-clients.md) is 0.8 of the bare bucket's time, and that of the CLI's large uploads is 0.68.
But no client needs a part to be durable until its Complete. So an agent may answer parts early, and hold the Complete. That weakens what a part's 200 means, so it is a switch, and off.

## Who makes the answer

A part's answer has its MD5, and often a checksum, and may be given only for a request that is allowed.

| option | why, or why not |
| --- | --- |
| The agent takes the whole part, hashes it, answers, and then sends it on | Not built. The agent would need the gateways' decoding of signed chunks and all their checksums. MD5 alone is 1.4 core-seconds a GB, and the agent uses 1.1 today. It cannot check another user's signature, so any local caller could make an upload fail |
| Gateways answer early | Not built. Each death of a gateway would fail uploads from many machines, and an agent dies with the tasks that it serves |
| **The gateway makes the answer, and the agent gives it** | The gateway already asks the agent, at a body's last byte, whether the write is still wanted. That question now carries the answer's headers |

In the chosen design the agent hashes nothing, and a bad signature, checksum or upload id is refused at once, as without the switch. A gateway that is short of memory slows the client down as before. The price is that a part still waits for its way to the gateway, and for its MD5 there.

## What the agent then owes

- **The client's retries.** The first plan only sent a part again after a gateway's death, as the agent does for any write. But then one 503 would lose the upload, where an SDK would have tried again. So the agent goes on for a minute, each time as a new write. That is safe because the same bytes replace a part.
- **Order.** The fence that keeps an abandoned write from undoing a later one rests on asking its client, and the agent now says yes in the client's place. So a part waits for an early one of the same number. And a part is not answered early once a later one of its number has arrived, since its client may have given it up just after it was asked.
- **A failure that stops the client.** It is 400 `InvalidPart`. With a 503, an SDK would repeat the innocent request, succeed, and send perhaps 100 GB before its Complete failed.
- **No list that may be short.** The independent tester saw that after an agent's restart, ListParts left out parts that had got 200. A client that builds its Complete from that list would publish a short object without an error, and the first version only warned of it.
  Now an agent lists only uploads that were begun through it since its start. That also stops tools that resume an upload rightly, but nothing tells the two kinds apart. Refusing the Complete instead would have let them send everything in vain. The id's date would have needed clocks that agree.
- **Nothing for an Abort.** Ending the early parts before the Abort is judged would let an Abort that is refused destroy an upload. After it, the gateways refuse those parts anyway.
- **A stop.** A new agent may take over the port at once, and could not hold a Complete for its predecessor's parts. So the old one first waits up to a second for them, and stores any others before it exits.

An outage is noticed in two ways. A gateway that has lost the bucket leaves the headers out, and an agent answers nothing early while one of its early parts is over a second old.

Early parts may hold five eighths of the memory that uploads can borrow. With all of it, a client's next parts would find no room for their copies, and a gateway's death would fail writes that it does not fail without the switch.

## The checker

`mayfly check --early-parts` excuses two things: an early answer in the first 5 s of an outage, and a missing part whose own agent was killed.
Its first run failed in the finale, with 14 violations. Those clients send parts through agents, have the whole cluster destroyed, and finish the uploads by another way, which is exactly what the switch gives up. With the switch they now use the gateways.

Of its two planted bugs, the one that loses a part with its gateway was missed at first, by a run with a single pause of a gateway. That run has only about ten early parts a second, each for a fifth of a second. `crash-loop`, with twelve deaths, catches it.
