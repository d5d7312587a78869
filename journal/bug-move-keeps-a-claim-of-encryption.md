# After a move to a bucket that encrypts otherwise, objects claimed their old encryption

**State:** open only while that bucket does not answer, or for some copies once it has been given the old encryption again. The rest is fixed. **Found by:** review, and a tester.

**How it showed.** A store was moved to a copy of its bucket that encrypted nothing, or used another KMS key. HEAD and GET went on naming the old encryption, which no segment had.

**Cause.** The claim was recorded at the write, and never compared with the bucket again.

**Fix.** A gateway asks the bucket for one byte of the object's first segment, and leaves out a claim that the answer does not confirm (`s3api/encryption.go`). A copy onto itself with `--sse` then writes the bytes anew.
Once a gateway has found one version to have its encryption, it does not ask for later ones that claim the same: those were copied alike, or written after the move.

**What is left.** Both need such a move.

- If the bucket gives no answer within a second, the recorded claim is repeated. Nothing else can tell the gateway of the move. A 503 would fail reads from memory in every outage, and to leave the claim out would be a wrong answer in every store that was never moved.
- If the new bucket's default is later made the old encryption, a plain copy of an old object, or an upload that was open across the move, has old bytes and a new date, and may pass unasked.
  Asking at every read was built, and ends that for the copy. It was taken out: with the profile `aws`, every HEAD and GET of an encrypted object in memory then took 67 ms against 3, and 1 s while the bucket was paused.

**What a user can do.** Give the new bucket the old one's default encryption before you copy. Otherwise copy each encrypted object onto itself with `--sse`, or with `--metadata-directive REPLACE` to drop its claim.

**Test.** `TestAMovedObjectClaimsNoEncryptionThatItHasLost` in `internal/s3api`, which fails without the fix. In the first case no object claims anything now.
`TestAMovedObjectClaimsNothingWhileTheBucketIsDown` and `TestACopyOfAMovedObjectClaimsNothingOnceTheBucketEncryptsAgain`, beside it, are expected to fail.

**Cost.** A request for an encrypted object takes one more trip to the bucket if the object is older than any with that claim that its gateway has asked about. While the bucket is unreachable, each such request takes 1 s longer.
An object whose claim is false costs that trip every time. Objects without a claim cost nothing.
