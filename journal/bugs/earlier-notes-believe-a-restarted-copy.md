# Members with notes of 505ead59 believe a diverged copy that was restarted once

**State:** open. **Found by:** a tester of [the fix for such copies](members-believe-a-forked-bucket.md), who did not write it.

**How it shows.** A store of 505ead59 is stopped, copied and started again, and acknowledges a PUT and a delete. Other nodes of 505ead59 serve the copy, are restarted once, and save a checkpoint.
The original's members then start on the copy, as their first start on this release. They serve it: the PUT gives 404, and the deleted key is back. Started on the right bucket afterwards, they did not serve within 25 s. That was so in both runs.
They refused the copy if its nodes had not been restarted, if it was of a running store, or if they had been upgraded first.

**Cause,** by reading. Such a note has no epoch or founders. The copy's first start has the same number as the note's own, and its second catalog opened beyond the noted entry. So both checks of `Parting` in `lineage.go` pass.

**Fix.** None was tried. A sound bucket under a stale disk has the same starts.

**Test.** None yet.
