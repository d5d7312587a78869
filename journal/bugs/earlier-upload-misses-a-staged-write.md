# An upload that a leader of 505ead59 opened could miss a PUT that was under way then

**State:** fixed. **Found by:** reading, while [copies onto themselves](self-copy-in-parts-undoes-a-change.md) were mended.

**How it showed.** Such an upload copied its own key, and put the old metadata on the PUT's bytes.

**Cause.** Its record has only a bound on stamps, and any stamp below that passed.

**Fix.** The source must be the very version that the key is known to have held. Both the gateway and the leader require that, so it holds once either is new.
A gateway also notes the stamp that it saw, in a field that an earlier leader keeps. So sound copies go on if the gateways are upgraded first.
To believe a source that is dated long before the upload was rejected: a paused gateway can stage a version at any time after it has dated it.

**Tests.** `TestAnUploadOfTheEarlierReleaseDoesNotUndoAStagedWrite`, which fails without the fix, and `TestAnUploadKeepsWhatItsGatewaySawOfItsKey`, in `internal/store`.

**Cost.** One more read of the catalog for each CreateMultipartUpload. A copy onto itself gets 412 if both its gateway and the leader were of 505ead59 when it began.
