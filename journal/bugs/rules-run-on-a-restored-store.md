# Lifecycle rules deleted restored objects, in three ways

**State:** fixed, but for a copy that nothing tells from its original. **Found by:** testers of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A backup's manifest came late, and its objects expired | Members looked for a backup only in their first try of the rebuild | The rebuild itself pauses the rules, just before it notes the bucket's first start |
| `mayfly restore` beside a running catalog said "paused", and objects expired | The collector remembered "no pause" until the next rebuild | A look that has found no pause allows deletes for one second |
| Members with empty disks started on a plain copy of a bucket | That looked like any restart | Each opened epoch records the bucket's name, and its date for `epochs/!guard`. Another name or a later date pauses the rules |

**Proofs that lost.** The age of the last entry is none, since a store may have been idle. A copy writes `whole/end` after the newest start, but within the same second for a small store.
The dates of the epoch records themselves change when a KMS key is replaced. Nothing ever replaces the guard.

**What no fix can reach.** A snapshot of a disk, or a sync back into the same bucket, keeps the name and that date. With the members' disks gone too, the result is byte for byte a store that stopped at that moment.
So the guides require `mayfly restore`. A store that only earlier releases have opened has no such record yet, and a rolling upgrade opens no epoch. [A later fix](copy-of-an-upgraded-store-runs-its-rules.md) closed that.

**Cost.** A store that has lifecycle rules makes two listings in 20 s, and two a second while it expires objects. Each rebuild takes two more trips. A store that is moved to another bucket or server has its rules paused.

**Tests.** `TestOnlyTheFirstOpeningOfABackupPausesEvenIfItsManifestComesLate`, `TestAPauseThatBeginsBesideARunningCatalogStopsTheRules` and `TestTheFirstOpeningOfAPlainCopyPausesTheLifecycleRules`.
