# After a Complete had lost its answer, its linked key was never remembered under an immutable prefix

**State:** fixed. The note now names the ETag that its Complete would replace, so any other version is remembered: [the reasons](../links-only-on-s3.md#the-note-of-a-complete). That one version is still not remembered, which is [a known issue](../../docs/known-issues.md): [aborting the upload](linked-complete-revives-a-key.md) might end it. `TestAKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork` has taken the place of the test below. **Found by:** a tester, attacking [the fix that caused it](linked-complete-outlasts-the-handover.md).

**How it showed.** A Complete's answer was lost, and its key's prefix was later made immutable. In an outage of the bucket, warm reads of that key got 503, while its neighbour was served. A repeat of the Complete or a PUT in between did not help.

**Cause.** No key is remembered while it has the note of a Complete. On S3 only a successful Complete of the key removes that, and the prefix forbids one.

**Why it is open.** The note could be ignored once the upload has no parts. But S3 does not say whether it lists an upload while it joins it, and that could not be tried.
If it does not, a gateway would serve a replaced object until its restart, which is worse. So it would if the note ended by time, since a join has no bound.

**What a user can do.** Before you add the prefix, upload that key once more in parts through Mayfly.

**Test.** `TestAKeyIsRememberedLongAfterItsCompleteHasLostItsAnswer` in `internal/linked` was expected to fail.
`TestAnObjectIsRememberedLongAfterACompleteHasFailedToReplaceIt` in `internal/linked` shows the version that is not remembered, and is expected to fail.
