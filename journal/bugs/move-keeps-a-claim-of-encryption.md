# After a move to a bucket that encrypts otherwise, objects claimed their old encryption

**State:** fixed, by [the last section](#how-it-ended). The sections before it describe what was replaced. **Found by:** review, and a tester.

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

## How it ended

Every patch above tried to keep a recorded claim true without asking about all its bytes, and no sample can stand for those. Now only the answer to a write claims an encryption, since the bucket has confirmed it for each segment a moment before.
The samples, the list of lost encryptions and the gateways' verdicts are deleted, and a read of an encrypted object no longer asks the bucket.

| option | why not |
| --- | --- |
| Ask about the first segment at each read | 3 to 67 ms, as measured above, and still false if segments differ. |
| Ask about every segment at each read | Hundreds of requests for a HEAD of 2 GB. |
| Remember a confirmation for a minute | False for that minute after a restore, and the header would come and go. |

Complete claims nothing, since its parts may be days old. A copy that asks for an encryption always writes the bytes, since its source's record proves nothing. A linked object under an immutable prefix claims nothing either,
because its bucket's answer is remembered. `TestNoAnswerRepeatsAnEncryptionThatWasConfirmedEarlier` fails without the fix.
