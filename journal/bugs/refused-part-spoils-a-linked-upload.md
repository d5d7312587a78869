# The notes of a linked upload took refused and replaced parts for real ones

**State:** fixed. **Found by:** a tester of linked buckets, who did not write the code.

**How it showed.**

- A key for one prefix copied a part under the id of an upload elsewhere. It was refused, and that upload could never be completed.
- Each made-up upload id left a record in the catalog for good.
- A Complete got 412 for a copied part that had since been replaced, or that it left out.
- A part that was copied again, from a new version of its source, got 412.

**Cause.** The notes were named without the key, written before the bucket had judged, and spoke of the upload as a whole.

**Fix.** Package `uploadnotes` names them by bucket, key and id, and notes each attempt at a part with the ETag that it got. Complete judges only the attempts that its ETags choose. A part whose upload the bucket does not know writes nothing. If the link may not list parts, its note is removed when the bucket refuses the part.
The three notes of 505ead59 are still written, but only after the bucket has stored the part, and are heeded where such a gateway has copied one.

**Options.** One note for all parts makes parallel parts take turns. One for each part leaves up to 10,000 records if the bucket's own rule ends the upload. So there are 64. Noting a part only after the answer would save a commit, but a client can learn of an unanswered part from ListParts.

**Gateways of both releases.** A first fix could undo a write here. Both releases leave the same note for a part of the upload's own key. It was taken for the new one's if that had copied any such part, even one that was later replaced.
Now, once that note exists, the new release notes every part that it stores, and a chosen part that it does not know counts as such a copy. The parts that the bucket held before the note are listed, and noted as harmless.
The note is also written before the part is sent, if the bucket has listed the upload, since the part's answer may be lost. To go by the store's level instead would have refused right Completes in a new store's first hour.
A part that is under way just as the note is first written is not known either. That costs a 412 only if the key has changed, and all real copies are left out.
`TestAPartThatTheEarlierReleaseCopiedFromItsOwnKeyCountsBesideOneThatWasReplaced` and `TestTheEarlierReleaseIsToldOfACopiedPartWhoseAnswerIsLost` fail without this.

**Tests.** `TestARefusedPartLeavesNoNoteAndSpoilsNoUploadOfAnotherKey`, `TestPartsCanBeCopiedAgainFromANewVersion` and `TestACopiedPartThatIsReplacedOrLeftOutCountsForNothing` in `internal/s3api`, which fail without the fix.

**Cost.** Not measured. A part of the upload's own key, or a range without an ETag, waits for one or two more commits. A range of a second version is now refused at Complete, as in the store's own buckets, and the limit of about 100 sources is gone.
