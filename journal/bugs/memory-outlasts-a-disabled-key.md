# Memory served bytes for as long as it held them after their KMS key was disabled

**State:** fixed, but for [an outage of the bucket](../../docs/limits.md#a-disabled-kms-key-in-an-outage). **Found by:** review of 45033b0.

**How it showed.** A proxy before the lab's object server reported `aws:kms`, and then answered reads and writes with `KMS.DisabledException`. 125 s later, 45033b0 still served an object of 1 MiB from instances, and a tiny one from the catalog.
Each read keeps an object in memory for another hour. Nothing ran against KMS itself, so its codes are from memory of AWS's documentation.

**Cause.** A read from memory never asks the bucket, and only the bucket uses the key.

**Fix.** A read needs the bucket's consent from the last two minutes (`s3api/kmscheck`). Storing the bytes is one, so the main job's reads ask nothing. Otherwise the gateway reads a byte of the object's first and last segment:
in the background after one minute, and before the read after two. Only a refusal of the key refuses the read. With no answer in 2 s the last one stands, and for 10 s no read waits again.

- **Which objects.** A record names a key only if its writer asked for one, and a default may be KMS, or have been. So once any answer of the bucket has shown a key, every object is checked. A note in the catalog carries that past a restart and a change of the default.
- **Tiny objects** are in the log. They share one question: a write and a read under the default key.
- **A copy or a Complete** gives old bytes a new date, so it is checked itself. Its result then counts as new, which makes the bound four minutes there.
- **A linked object** is checked if its HEAD names KMS. That HEAD does not use the key, and under an immutable prefix there is none.

| option | why not |
| --- | --- |
| Let memory expire after some minutes | Hot data is read from the bucket again and again, and an outage of minutes fails all reads. |
| Probe the default key, and stop all reads if it fails | Misses earlier keys, and stops objects that are under none. |
| Keep a sample of each key, and probe that | It is the mechanism that [just failed for claims](move-keeps-a-claim-of-encryption.md): a sample need not be stored as the segments are. |
| Ask only in the background | Each gateway serves each object once more, however long ago its key was disabled. |
| Ask at every read | A trip for the main job. |

An upload that spans two changes of the default could have a key in its middle that neither end has. [That has been mended since](middle-part-outlasts-its-key.md).

**Test.** `TestNoOldBytesAreServedOrCopiedOnceTheirKeyIsRefused` and `TestNoLinkedBytesAreServedOnceTheirKeyIsRefused` in `internal/s3api`, which fail without the check, and the tests of `kmscheck` on a fake clock.

**Cost.** None without KMS, but for a read of the catalog every 5 s. With it, up to two GETs a minute for each gateway and object in use, and one trip for the first read of an older object, and for the first copy of any. Not measured.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible for an outage while reads from memory must outlast one. But a download that has begun could ask again every two minutes, and break its connection.

**A download that has begun** now repeats its check every 5 s, beside the bytes, and closes its socket at a refusal (`s3api/kmsdownload.go`). A check before each write would hold bytes up in an outage, and miss a client that reads slowly.
An agent's requests for blocks were never checked, so a ticket gave bytes for hours. They are checked once their GET is 5 s old. Quicker downloads, and new objects, wait for nothing. Under KMS, other blocks wait for a trip when their gateway first serves them.
`TestADownloadThatHasBegunEndsOnceItsKeyIsRefused`, `TestATicketYieldsNoBytesOnceTheirKeyIsRefused` and `TestNoLinkedBytesAreServedOnceTheirKeyIsRefused` fail without that.
On the real programs, with a proxy for KMS, slow downloads of 60 MiB broke off after 12 MiB at a gateway and 37 MiB through an agent, which reads ahead. Those under another key ended whole.
