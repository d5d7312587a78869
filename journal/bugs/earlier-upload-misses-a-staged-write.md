# An upload that a leader of 505ead59 opened could miss a PUT that was under way then

**State:** fixed. **Found by:** reading, while [copies onto themselves](self-copy-in-parts-undoes-a-change.md) were mended.

**How it showed.** Such an upload copied its own key, and put the old metadata on the PUT's bytes.

**Cause.** Its record has only a bound on stamps, and any stamp below that passed.

**Fix.** The source must be the very version that the key is known to have held. Both the gateway and the leader require that, so it holds once either is new.
To spare sound copies under an earlier leader, a gateway at first noted the stamp that it saw in the upload's unused checksum. A tester found that Complete then made that the object's checksum, also on earlier gateways. The record has no other spare field, so that was taken out again.
To believe a source that is dated long before the upload was rejected: a paused gateway can stage a version at any time after it has dated it.

**Tests.** `TestAnUploadOfTheEarlierReleaseDoesNotUndoAStagedWrite` in `internal/store` fails without the fix. `TestAnUploadThatReplacesAKeyGetsNoChecksumUnasked` in `internal/s3api` fails with that note.

**Cost.** A copy onto itself in parts gets 412 if the leader was of 505ead59 when it began, and a new node then handles it. Members are upgraded first, so that is one which spans the upgrade.

**Checked** by a tester of the S3 interface, who wrote none of this. The 412 for a sound copy that spans the upgrade cannot be avoided, since the old record holds only the bound.
