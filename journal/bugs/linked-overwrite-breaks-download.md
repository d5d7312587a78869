# An overwrite broke off a linked download that the bucket itself would have finished

**State:** fixed, unless the gateway dies after the overwrite. That is open. **Found by:** review of ced245f.

**How it showed.** Every run of real clients met it. A tester saw it on a versioned bucket of versitygw too.

**Cause.** Mayfly asks for one range after another, and the later ones ask for a version that is gone. versitygw also gives a replaced version a new date, so its bytes were refused even by their id.

**First fix.** A download of over 1 MiB of which any stripe is not in memory (a tester showed that asking about its ends is not enough) opens one GET of all its bytes, and leaves it unread. If the version goes, the download finishes from that. An agent takes such a download from one gateway. A version that is named by its id may have another date.

That still broke off if memory lost the object meanwhile, the bucket had closed the unread GET, 256 downloads had a spare already, the link could not read versions, or another gateway had resumed the download.

**Options.** Once the key is overwritten and memory is lost, the bytes exist only where the gateway has put them before. So they must be secured before the first is sent.

| option | outcome |
| --- | --- |
| A spare GET for every download | It costs each warm read a second trip, a connection, and the 3 MB that sockets take on loopback. That is 30 % of a 10 MB object. |
| Open the spare only once the download has lasted a moment, or watch the key and drain memory when it changes | Each leaves a window, and not a small one beside a 55 ms PUT. |
| Take every download in whole on the scratch disk | The first byte of 2 GB would wait for seconds. |
| **In whole up to 32 MiB, and a spare above** | Chosen. With no room for either, the request is passed on to the bucket. |

**Fix.** `linked/outlast.go`. The spare is opened beside the first fetch, on a connection of its own, and is replaced every 5 s or 256 MiB. Once the version is gone, the last one is read in step with the download. No question goes to the directory any more.

**Cost.** Medians of 20 reads through one gateway, profile `aws`, 32 instances, no gateway cache, on four busy cores. One run each.

| read | 45033b0 | now | bytes from the bucket now |
| --- | --- | --- | --- |
| cold, 10 MB (12 reads) | 221 ms | 177 ms | all |
| warm, 10 MB | 95 ms | 90 ms | none |
| warm, 30 MB | 108 ms | 117 ms | none |
| warm, 100 MB | 129 ms | 152 ms | 3.1 MB |
| warm and immutable, 10 and 100 MB | 31 and 79 ms | 32 and 79 ms | none |

Through an agent, a download outside an immutable prefix then came from one gateway, which a crowd paid for. [It has a plan again](../linked-plans.md).

**Test.** `linked_outlast_test.go` in `internal/s3api`, whose first test was the expected failure, and `outlast_test.go` in `internal/linked`.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible only if every node that holds the rest dies: a second gateway could hold a spare GET. The tester would leave it, since the bucket's own client is no better off. `TestADownloadOutlivesAnOverwriteAndThenItsGateway` is expected to fail.

**Seen since.** [The soak at b37724ed](../runs/promises-at-b37724ed.md#the-soak) met this with a gateway that was cut off, and the download was silent for 7.1 s before it broke off.
