# A dead leader's late entry cancelled an acknowledged write

**State:** fixed. **Found by:** a tester of the catalog's members, who did not write the code.

**How it showed.** A PUT got 200 and was read back. After the next rebuild its key had the version before. An acknowledged copy lost its bytes once its source was deleted, with no rebuild.
It took two late requests to the log and a change of leader, or one leader whose entry got 403 while the next landed, as a tester of the core then showed. 741 faults at random had missed it, as had 10,000 simulated seeds.

**Cause.** An entry held nothing of its judge.

1. Judge A sends entry n, which stages a write, and n+1, which cancels it. Both are late.
2. The gateway sends its command again. Judge B makes the very same entry n, finds those bytes in the bucket, and takes the intent for its own.
3. B resolves it, and the client is answered.
4. A's n+1 has that number, and names the right hash. It counts, and deletes the intent. The tables keep the new version, uncounted, and the log has the old one.

Rule 3 of `catalog/intents.go`, "only the judge that staged an intent resolves it", assumed that one intent has one judge. The model of intents made the same assumption, so it could not find this.

**Options.**

| option | verdict |
| --- | --- |
| A judge does not resolve an intent whose entry it found already stored. | Too little. B may create n itself, with only A's n+1 landing. |
| A new leader resolves nothing until it has won 12 numbers. | It costs every election a dozen entries, and rests on the pipeline's depth. |
| Applying an entry refuses to cancel a resolved intent. | A rebuild does not know what was resolved, so the tables and the log would still differ. |
| The raft term in the entry. | One term can have many judges: each error starts one. |
| A random name in a new field. | Members of 505ead59 could not read it, so it would have to wait for a new level, an hour after the last node. |
| **A random name, as the deletion of a key that never exists.** | Chosen. Every release of format 7 applies it, so a store is safe as soon as a new member leads. |

**Fix.** `NewJudge` draws 12 bytes, and `Decide` puts them in each entry. [format.md](../../docs/design/format.md#why-a-resolved-intent-is-never-cancelled) has the argument.
Writing that argument down showed [a second way](replaced-catalog-wins-a-mended-copy.md) in which equal bytes passed for one's own.
The other callers of `history.Create` store void entries, empty objects, or bytes with a random part.

**Stores that already have it.** Each case was made with the real programs of 505ead59, and then upgraded.

| what is left | what the upgrade does | seen |
| --- | --- | --- |
| the tables, with a PUT that the log lacks | a checkpoint at once | the new version, also after a rebuild |
| the tables, with a copy that is not counted | the new leader's `Recount` | the copy outlives its source |
| only the log, with a PUT | the rebuild reports it, and puts the key in doubt | 403, with the old version under `.salvaged/k/1` and the new under `.salvaged/k/2` |
| only the log, with a copy or a Complete | the same, with only the old version as a candidate | in a test of the package |

The log alone cannot say whether the write was acknowledged: a client that hung up leaves the same two entries. To settle it would be a guess, and readers may have seen the old version since.
At first the key kept its old version beside a report, since nearly all such cancellations were never acknowledged. A tester of the log's fixes objected that this is a wrong answer in the other cases.
Two more signs now clear a cancellation: a Recall, and a later entry of the same judge that has seen the intent applied. A busy store nearly always has the second.
That was too little: on a quiet store of the real 505ead59, 30 clients hung up amid copies, and the upgrade put 18 sound keys in doubt. An intent is cancelled by a command that meets it, after 4 s, or by its gateway, which then never resolves it.
The entry shows the first, and the bucket's date of the entry the second. So any other is cleared. A copy of the bucket has later dates, which errs towards doubt. The entry alone cannot tell: the watchdog's empty command looks like a withdrawal.
At first the intent's age was counted from its version's date alone. A bucket whose clock is steadily off does no harm there, against my guess, since versions are dated by that clock. But a key whose date is ahead, after a leap, made a stale intent look young, and its write was dropped in silence.
Its entry's date now counts too (`TestAStaleIntentThatIsDatedAheadDoesNotPassForWithdrawn`, which fails without that). Both mislead only if the key is dated ahead and the intent's own entry was held up for 2 s as well.
An export names such a key and exits with 1, and [so does a backup](backup-hides-a-cancelled-write.md). Candidates are counted, and may take an account over its quota: to drop one for that would lose the write.
A recount never lowers the number of objects, since that would hide lost records from the collector. It runs in each term until level 1, because an old member may lead in between. A marker in the catalog was the other option, and would miss that.
A tester of this fix, who did not write it, broke the first version in four ways, all since mended. The recount was logged before the checkpoint, so a rebuild in between kept the counts without their records.
A candidate went to the next owner of a deleted bucket's name, and a refused PUT was kept although its bytes had been released. And only the first entry after the checkpoint was looked at, which missed an upgrade that had once been taken back.
Last, a Complete that had been renamed left its upload open, and an abort took the copy's bytes. A logged copy proves that a write was resolved, so the rebuild now settles it.
Not covered: a checkpoint that was taken in the milliseconds between the intent's entry and its resolution, with the tables then lost. That write goes unreported.

**Test.** `nameless_test.go` in `internal/metadata/commitlog` has those cases. In `internal/metadata/commitlog/simulation`: `TestALateEntryOfADeadLeaderCancelsNothing`, `TestAnEntryBehindARefusedOneCancelsNothing`, and `TestLateSeeds`, which draws the two requests, how the judge
loses its place, and when each of its four objects lands. All three fail without the fix, the last at its 21st seed. `TestPlantedLateBugsAreCaught` takes the fix out, and sees that again.
The case of the 403 passed at first, because a simulated member never noticed that a gateway had died, and so judged both commands again. `TestTwoJudgesNeverMakeTheSameEntry` is the unit test.
`TestARebuildFromANamelessLogServesNoVersionThatAWriteMayHaveReplaced` in `internal/metadata/commitlog` has the keys in doubt.

**Cost.** 15 bytes an entry, and one tombstone in the tables. A judge whose predecessor's entry lands just before its own now loses that number, which costs about three trips.
If a quiet store of 505ead59 is stopped for its upgrade, a key can be in doubt whose last write failed while the log was slow, or before the bucket was copied, or was [a copy that lost a race for its source](refused-copy-is-doubted-at-an-upgrade.md).
