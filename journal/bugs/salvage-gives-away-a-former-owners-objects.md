# Salvage gave one account's deleted objects to the next owner of the bucket's name

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Behind a lost entry, one account emptied and deleted a bucket, and another created one of that name. The operator named the right owner, who could then read the first one's objects under `.salvaged/`.

**Cause.** Salvage knew a bucket by its name alone.

**Fix.** It notes each version's incarnation. When the name is given away, the objects of another owner's incarnation go to a new bucket of that owner's, which the report names. If nothing shows who that was, the operator is asked.

**Options.** Dropping them would lose data if the entry that deletes their bucket was void.

**What is left.** If a table of the checkpoint is lost, older tables can bring back keys whose incarnation no record shows. Those stay under the name. That was seen only by reading.

**Cost.** None, but in such a salvage.

**Test.** `TestSalvageGivesNobodyWhatAnotherHadUnderTheSameName` in `internal/metadata/salvage`.
