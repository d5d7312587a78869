# After a move to a bucket that encrypts otherwise, objects claimed their old encryption

**State:** open only in an outage after a restore or a move that no sample shows, and for an object whose segments differ. The rest is fixed. **Found by:** review, and a tester.

**How it showed.** A store was moved to a copy of its bucket that encrypted nothing, or used another KMS key. HEAD and GET went on naming the old encryption, which no segment had.

**Cause.** The claim was recorded at the write, and never compared with the bucket again.

**Fix.** A gateway asks the bucket for one byte of the object's first segment, and leaves out a claim that the answer does not confirm (`s3api/encryption.go`). A copy onto itself with `--sse` then writes the bytes anew.
At first a gateway that had found one version to have its encryption did not ask for later ones that claimed the same. Now it [asks once for each content](restore-keeps-a-claim-of-encryption.md).

That left two cases. While the bucket gave no answer, the recorded claim was repeated. And once the new bucket had been given the old default again, a plain copy of an old object had old bytes and a new date, and passed unasked.
To ask at every read took every HEAD and GET of an encrypted object from 3 to 67 ms with the profile `aws`, and does nothing for an outage.

So the bucket now keeps a *sample* of each encryption that is claimed (`backing/samples.go`), and a copy encrypts that as it does the segments. Each new catalog reads the samples, and tells the gateways which have changed.
Such an encryption is claimed only if the bucket confirms it for that very read. The others are claimed as before, also in an outage.

**What is left.**

- The case of an outage remains, for objects that the gateway has not yet asked about, if the move came before this version's first write with that encryption, or if its sample was unreadable at the last rebuild. Only a look at every object could then tell that store from one that was never moved.
  So it does if the copy has encrypted the sample otherwise than the segments, as when the default is changed half-way, or before a restore.
- Only an object's first part is asked about. If an upload was open across the move, and that part was sent after it with the old encryption, the claim may be false for earlier parts. So it may if a restore has put back only an object's later segments.

**What a user can do.** Give the new bucket the old one's default encryption before you copy. Otherwise copy each encrypted object onto itself with `--sse`, or with `--metadata-directive REPLACE` to drop its claim.

**Test.** `TestAMovedObjectClaimsNoEncryptionThatItHasLost` in `internal/s3api`, which fails without the fix. In the first case no object claims anything now, even on a gateway that starts while the bucket is paused.
So do `TestAMovedObjectClaimsNothingWhileTheBucketIsDown` and `TestACopyOfAMovedObjectClaimsNothingOnceTheBucketEncryptsAgain` beside it, and `TestAfterAMoveOnlyAnEncryptionThatWasKeptIsClaimedInAnOutage` in `test`.
`TestAnObjectThatWasMovedWithoutASampleClaimsNothing` is expected to fail.

**Cost.** A gateway takes [one more trip to the bucket for each encrypted object](restore-keeps-a-claim-of-encryption.md). While the bucket is unreachable, each such request takes 1 s longer.
An object whose encryption a sample shows to be lost costs that trip every time. Objects without a claim cost nothing.
The samples are part of format 6. Each rebuild takes one more listing, and a read of each sample. A gateway that takes encrypted writes reads one about once a minute.
If a lost encryption is used again after the move, each read of those new objects costs the trip too, and their true claim is left out while the bucket gives no answer within a second.
