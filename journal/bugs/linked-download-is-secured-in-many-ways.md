# An overwrite broke a linked download in five ways, and a short outage a warm one

**State:** fixed. **Found by:** a tester.

**Cause.** Each way of reading secured the rest of its body by itself, or not at all.

| how it showed | why | fix |
| --- | --- | --- |
| After an overwrite, the bucket refused new GETs for 9 s | The gateway turned to its spare GET only after two kinds of error | It does so after any error that is not the client's. A spare that cannot be replaced is read in step, so that it stays open (`linked/outlast.go`, `spare`) |
| A download began on the agent's disk, and other files took its room | The agent asked once whether the disk had it all | It pins those bytes until the download ends (`diskcache.Object.Pin`) |
| The disk had only the start, and the gateway was full | The block read the disk first, and asked for a source only when the version was gone | Unless all of a body is pinned, one without a plan does not read the disk |
| A client paused for 28 s in a key's first read | A GET that is passed on had no guard, and S3 closes it when idle | After 2 s, a rest of up to 32 MiB is taken onto the scratch disk (`linked/passed.go`) |
| The bucket was silent for 13 s during a warm `bytes=0-` | That read is passed on too, and ended with its GET | The data path sends the rest (`s3api/linkedpassed.go`) |

**Designs that lost.** A spare GET for a download from the agent's disk would add a trip to the bucket to each hit. To take every first read in whole before it begins would delay its first byte by the whole body, and fetch in vain for clients that hang up. An agent could turn to its spare after any error too, but a revoked ticket is one.

The first form of the fourth fix dropped what it had taken when the scratch disk filled, and so ended a sound GET. A tester found that by reading. It now keeps those bytes (`spool.Buffer.Split`).

**What is left.** A download that has been taken onto the scratch disk breaks if that disk then loses it, and its object has been replaced or is young. A download with over 32 MiB to go breaks if its object is replaced and its client then pauses for 20 s, as it does on the bucket itself. One from the agent's disk breaks if its object is replaced, and that disk fails or the object is evicted.

**Cost.** A slow client's pinned bytes keep other files off the disk. A client that stays for 2 s and then hangs up can cost the bucket up to 32 MiB that nobody reads.

**Tests.** `linked_passed_test.go` in `internal/s3api`, `TestALinkedDownloadFromTheDiskOutlivesAnOverwriteAndOtherTasksFiles` in `internal/agent`, and `TestPinnedBytesMakeNoRoomUntilTheirDownloadEnds` in its `diskcache`. The third row is shown only by the tester's script.
