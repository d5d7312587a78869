# `fsck --read` called a sound object spoilt after one garbled download

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code. 505ead59 has it too.

**How it showed.** A proxy flipped a bit in one GET. `fsck` named the key as damaged, and the guide has such keys written anew or deleted.

**Cause.** A backup read its target twice before it believed that, but neither `fsck` nor the backup's reads of the store did.

**Fix.** The second read is in `backing.GetSegment`, which all of them call.

**Test.** `TestAuditTakesNoGarbledDownloadForDamage` in `internal/metadata/gc`, which fails without the fix.

**Cost.** A spoilt segment is read twice.
