# One table of blocks in the agent

## The problem

Each download read ahead for itself, into 85 MB that all shared, and readers of one path divided a window of 96 MiB. So eight tasks on one machine fetched a file eight times, each with
an eighth of the window. And an agent had nothing that it could [pass on](relays.md).

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| What is shared? | whole blocks; frames; extents | **Extents**, which are runs within a block. Ten ranges cut blocks anywhere, and a ticket covers only its own range, so a reader cannot fetch the rest of a block. With frames, each would need a state of its own. |
| By which name? | path and ETag; the content's id; a hash of the blobs | **A hash of the blobs**, which the gateway sends with each authorised GET. An ETag can collide, and an upload's content id is fixed before its parts are. It costs a pass over the parts for each GET, as the plan does. |
| Where is the memory? | Go's heap; one mapping | **A mapping.** On the heap, 512 MiB of blocks would let the collector double everything else. Free frames go back to the system after 30 s, or at once in a crowd of over 256 requests. With that, 1,000 slow clients of an object of 5,000 parts still leave the agent under 256 MB. |
| A range that is one block | its body comes with the GET; it gets a plan too | **A plan**, for anything of 1 MiB or more. It costs the AWS CLI one more round trip for each range. Otherwise the gateway would send bytes that the table has, and relays would need a second way in. |
| Whose ticket fetches? | the first reader's | If that fetch fails, the others go on alone with their own, so one user's revocation breaks nobody else's read. |
| The window | 96 MiB; 192 MiB | **96, and 192 once the client has shown 400 MB/s.** A client counts as slow when a block waits 1.4 s for it. With 192 for all, that would have been anybody under 140 MB/s, and not 70. |
| No room | wait; ask and leave the bytes in the socket, as before; do not ask | **Do not ask**, but for the block that the client needs now. The table holds 170 ms of a 25 Gbit/s link, so it is full only when the link is the limit. Large downloads get three quarters of it. |

With `--gateway-cache 0`, an extent stays only while a download that has begun still needs it. Otherwise it stays for 1.8 s.

## Not built

**Filling from the HEAD, or across ranges.** The model gives the AWS CLI 104 to 87 ms at the medium median, and nothing for small files. It needs a ticket that is wider than its GET, which is safe only if the agent's key
is the caller's. A sketch: after three equal, aligned ranges of up to 16 MiB, ask for twice what was asked in the last half second, up to 192 MiB. The gateways' own read-ahead of cold ranges stays until then.
