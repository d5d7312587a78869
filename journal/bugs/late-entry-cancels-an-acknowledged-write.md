# A dead leader's late entry cancelled an acknowledged write

**State:** fixed. **Found by:** a tester of the catalog's members, who did not write the code.

**How it showed.** A PUT got 200 and was read back. After the next rebuild its key had the version before. An acknowledged copy lost its bytes once its source was deleted, with no rebuild.
It took two late requests to the log and a change of leader, or one leader whose entry got 403 while the next landed. 741 faults at random had missed it, as had 10,000 simulated seeds.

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

**Test.** In `internal/metadata/commitlog/simulation`: `TestALateEntryOfADeadLeaderCancelsNothing`, `TestAnEntryBehindARefusedOneCancelsNothing`, and `TestLateSeeds`, which draws the two requests, how the judge
loses its place, and when each of its four objects lands. All three fail without the fix, the last at its 21st seed. `TestPlantedLateBugsAreCaught` takes the fix out, and sees that again.
The case of the 403 passed at first, because a simulated member never noticed that a gateway had died, and so judged both commands again. `TestTwoJudgesNeverMakeTheSameEntry` is the unit test.

**Cost.** 15 bytes an entry, and one tombstone in the tables. A judge whose predecessor's entry lands just before its own now loses that number, which costs about three trips.
