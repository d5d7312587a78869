# Members with notes of 505ead59 believe a diverged copy that was restarted once

**State:** fixed. **Found by:** a tester of [the fix for such copies](members-believe-a-forked-bucket.md), who did not write it.

**How it shows.** A store of 505ead59 is stopped, copied and started again, and acknowledges a PUT and a delete. Other nodes of 505ead59 serve the copy, are restarted once, and save a checkpoint.
The original's members then start on the copy, as their first start on this release. They serve it: the PUT gives 404, and the deleted key is back. Started on the right bucket afterwards, they did not serve within 25 s. That was so in both runs.
They refused the copy if its nodes had not been restarted, if it was of a running store, or if they had been upgraded first.

**Cause,** by reading. Such a note has no epoch or founders. The copy's first start has the same number as the note's own, and its second catalog opened beyond the noted entry. So both checks of `Parting` in `lineage.go` pass.

**Fix.** One such note cannot tell, since a sound bucket under a stale disk has the same starts. But most members serve each catalog.
So a bucket is refused if most members have such notes, none has any other, and a catalog that none of them served has replaced their entries by its checkpoint (`Unvouched` in [`lineage.go`](../../internal/metadata/identity/lineage/lineage.go)).

| option | verdict |
| --- | --- |
| Take the founders from the cluster's id in etcd's old files. | A member that stops cleanly deletes those. |
| Compare the note's date with those of the starts. | Any copy of a sound bucket changes the dates. |
| Refuse on one such note. | A member that had been down, beside one with an empty disk, would stop a sound store. An empty disk may cost an alarm, as it always could. |

**Cost.** A false alarm if most members' disks are from before the bucket's last catalog, at the very start of the upgrade. Emptying them ends it.

**Test.** `TestMostNotesOfAnEarlierReleaseRefuseACatalogThatNoneHasServed` in `internal/metadata/lineage`.
