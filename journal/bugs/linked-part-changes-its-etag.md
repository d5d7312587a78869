# A failed linked UploadPart replaced its acknowledged repeat, under KMS

**State:** fixed for uploads with checksums. Otherwise open. **Found by:** a tester of clients, who did not write the code, with a proxy that gives each upload its own ETag.

**How it showed.** The part got 503, and its repeat 200. The first request landed 2 s later, and the Complete got InvalidPart.

**Cause.** A change need not wait for an earlier one with the same bytes. A part has no condition, and under KMS the same bytes may get another ETag.

**Fix.** A part that has passed such a try, and whose ETag is not its MD5, is noted as having a *twin* (`uploadnotes/twins.go`). If a Complete that chooses it gets InvalidPart, the gateway lists the parts, and sends the Complete again with the twin's ETag.
Other bytes must not pass for the twin. So a part with other bytes removes the mark before it is sent, and the listed part must have the same size and checksum.

**What is open.** Without a listed checksum, [nothing tells the twin from other bytes](other-bytes-pass-for-a-twin.md). The Complete gets InvalidPart, as at 505ead59, and the part must be sent again. `TestARepeatedPartWithoutAChecksumIsCompletedThoughItsFailedTryLands` is expected to fail.

| option | verdict |
| --- | --- |
| Make all repeats wait for the lock | It fails ordinary uploads at each death of a gateway. |
| Keep the repeat's bytes, and send them again before the Complete | It would work, but any gateway may get the Complete, days later. So it needs parts of up to 5 GiB in the store, and their collection. Not built. |
| Begin every upload with a checksum | S3 then refuses the parts of clients that choose another algorithm. |
| SlowDown for such a part until the lock has lapsed | The first fix. It lasts about 45 s, which is longer than most SDKs repeat, so it failed uploads that 505ead59 completed. |

**Cost.** One read of the catalog for each linked part, and a commit for one with a twin. ListParts shows the twin's ETag once that has landed, and either completes the upload. A gateway of 505ead59 still answers InvalidPart.

**Test.** `TestARepeatedPartIsCompletedThoughItsFailedTryChangesItsETag` in `internal/s3api` fails without the fix. It replaces `TestAPartIsNotAcknowledgedWhileItsFailedTryMayChangeItsETag`, which demanded the SlowDown.
