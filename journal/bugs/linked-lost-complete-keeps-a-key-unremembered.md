# After a Complete had lost its answer, its linked key was never remembered under an immutable prefix

**State:** fixed. **Found by:** a tester, attacking [the fix that caused it](linked-complete-outlasts-the-handover.md).

**How it showed.** A Complete's answer was lost, and its key's prefix was later made immutable. In an outage of the bucket, warm reads of that key got 503, while its neighbour was served. A repeat of the Complete or a PUT in between did not help.

**Cause.** No key is remembered while it has the note of a Complete. On S3 only a successful Complete of the key removes that, and the prefix forbids one.

**Fix.** The note [names the ETag](../links-only-on-s3.md#the-note-of-a-complete) that its Complete would replace, so any other version is remembered at once.
The first reader of that very version adds the bucket's time to the note, and six hours later it counts no more. That rests on what all linked writes rest on: S3 applies no request long after it has had all of it.

| option | verdict |
| --- | --- |
| Ignore the note once the upload has no parts | S3 does not say whether it lists an upload while it joins it. And an upload that was never joined keeps its parts. |
| Abort the upload | A read would delete another client's parts. |
| Time the wait in each gateway | Each restart would begin it anew. |

**Cost.** One commit for such a key. For those six hours its reads need the bucket.

**Tests.** `TestAnObjectIsRememberedLongAfterACompleteHasFailedToReplaceIt` in `internal/linked` fails without the fix. `TestAKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork` guards the wait.
