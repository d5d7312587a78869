# An agent left the only gateway that had the rest of a replaced linked object

**State:** fixed. **Found by:** the soak, in seed 963622183, with no fault.

**How it showed.** In `replaced-in-mid-stream`, all three downloads of 400 MiB through agents broke off, with "no gateway has the rest of a linked object". The three direct ones finished.

**Cause.** After an overwrite, one gateway [finishes the download from its spare GET](linked-overwrite-breaks-download.md). It is quiet while it skips the bytes that have been sent. After 1.5 s of that the agent asks a second gateway too.
That one answered 410, which ended the search, and so closed the spare. A second gateway that still had the next few bytes in memory closed it as well, by winning the race, and then failed. An agent's own spare was lost in the first way.

**Fix.** While the quiet source lasts, a rival wins only by securing all the rest, and its 410 ends nothing (`race` in `agent/block.go`). Once that source has broken, or its gateway has been silent for 1 s, the rival is asked for whatever it has.
Blocks that the agent has secured itself still take a 410 at once, since its spare has their bytes.

In the lab, a slow client read 120 of 400 MiB, the object was replaced, and the bucket was throttled to 40 MB/s. Three of eight downloads broke off before, and none of eight now. In the other five, and three now, memory had the rest.

| option | verdict |
| --- | --- |
| Ask nobody else for such a download | A paused gateway would stall it although nothing has been replaced. |
| Wait for a silent gateway until the search ends | It saves a download from a long pause, but stalls it for 25 s if the gateway's machine has died, even if memory has the rest. |

**Cost.** If the object is replaced and its gateway then falls silent, the download goes on from memory, or breaks off, 1 s later than before. If only its connection hangs, it breaks off after 25 s, and memory is not asked.
A download without a plan does not tell the agent that it is linked. Its 410 is held in the same way, but a rival with some of its bytes can still win.

**Tests.** `TestADownloadKeepsTheLateGatewayThatAloneHasItsReplacedVersion` in `internal/agent` fails without the fix, in all three cases. `TestAReplacedVersionComesFromMemoryIfItsGatewayFallsSilent` guards what worked before.
