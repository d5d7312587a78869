Stands

# Repeat a write so that it takes effect once

## The problem

When a gateway died under an agent, its writes got 503. htslib never retries, so the task failed. The agent could not simply send the write again: if the first try had committed and somebody had deleted the key since, the repeat would revive it.

## The design

[`store/repeat.go`](../internal/store/repeat.go) and [`agent/repeat.go`](../internal/agent/repeat.go) tell it.

**The gateway makes the id, and not the agent.** An id must hold a position of the log, so that the leader knows whether its receipt may have been swept, and an agent knows none. But a gateway asks the agent before every commit, so the question carries the id.
A write that was never asked about needs none.

**A repeat first recalls the id, and then is a new write.** My first plan was to send the repeat's own command under the old id, which saves a trip. But a gateway refuses many requests without the log: a failed condition, a missing upload. The client would hear 412,
and the first try could still take effect afterwards. The model has that as a planted bug. The recall ends the first try, whatever follows, and costs a trip only after a failure.

**A refusal of a repeat reaches the client only if the gateway says that the first try is unmade.** Otherwise the agent answers 503. So no refusal that was overlooked can mislead a client.

**The receipt holds what the answer needs**: size, ETag, checksum, date, or an upload's id. Hashing the body again would do for a PUT, but a copy's source may have changed. At first a repeated copy of a part still read its source, and a recording found one that got 503 because that was gone.

**Bodies are kept in the table of blocks**, in up to half of it. A budget of their own would have raised every agent's memory limit. The agent reads from the client straight into those frames, so no byte is copied once more.

**A gateway's own 503 is followed by one repeat at most**, and no repeat is awaited beyond 9.5 s after the body's end. So an outage of the bucket at most doubles the load, and its 503 still comes within 10 s.

**A write that can be repeated leaves a silent gateway after about a second**, where others wait two. With the longer wait, a write through a paused gateway took 2.56 to 2.85 s in four runs, and 3 s are promised.

**The 503 of a linked write names the gateway that failed.** An agent cannot tell a linked bucket, so it repeats the write, and the next gateway declines. At first the answer named that healthy one, and the checker rightly did not excuse it.

## What still gets 503

A body over 64 MiB or without room, a linked bucket, and a caller whose key or rights have ended between the tries, who may not be told the result. [A copy whose answer has begun](bugs/long-copy-is-not-repeated.md) was not repeated at first.
[Other cases have been mended](bugs/repeat-needs-what-is-gone.md).

A receipt lasts for 2,048 entries. At S3's speed that is over 20 s, and no repeat is sent more than 9.5 s after its body's end.
