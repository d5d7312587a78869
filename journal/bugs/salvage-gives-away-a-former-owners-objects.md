# Salvage gave one account's deleted objects to the next owner of the bucket's name

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Behind a lost entry, one account emptied and deleted a bucket, and another created one of that name. The operator named the right owner, who could then read the first one's objects under `.salvaged/`.

**Cause.** Salvage knew a bucket by its name alone.

**Fix.** It notes each version's incarnation. When the name is given away, the objects of another owner's incarnation go to a new bucket of that owner's, which the report names. If nothing shows who that was, the operator is asked.

**Options.** Dropping them would lose data if the entry that deletes their bucket was void.

**A lost table** did the same, since older tables then bring records back ([`revived.go`](../../internal/metadata/recovery/salvage/revived.go)).
A version whose stamp is older than its bucket is now moved aside too, and the operator is asked whose it is. The test also showed the reverse: the former owner's bucket came back, over the new owner's objects.
The accounts show that, since the new owner is still charged for them, and the bucket is then ownerless.

**If every record of the new bucket is lost,** none says where it began, and the operator's choice got the objects of both. Its author and a tester both thought that they cannot be told apart, which was wrong.
A record can come back only from a table that lies beneath the lost one. Any other version is the present owner's, and so is each with a later stamp. The rest is moved aside, and the operator is asked about it.
To put all aside would have kept from the owner what is certainly its own. `--bucket-owner` also covered the buckets that objects were moved to, which undid the move. They now need `--created-by`.

**A gap in that,** found while the test of this remainder was written: the bucket was ownerless only if the former owner's account did not add up. If both had as many objects and bytes, it did, and the former owner got the new one's objects with no question asked.
An account that is charged for exactly what a bucket holds is now a claimant too (`TestAFormerOwnerWhoHadAsManyBytesGetsNoneOfTheNewOnes`). By reading, the gap stays if that account has also lost another bucket's record.

**Cost.** None, but in such a salvage: one more scan of the versions if a table is lost.

**Tests.** `TestSalvageGivesNobodyWhatAnotherHadUnderTheSameName` and `TestALostTableGivesNobodyWhatAnotherHadUnderTheSameName` in `internal/metadata/salvage`.
`TestTheLossOfEveryRecordOfABucketGivesItsOwnerNothingOfTheFormerOnes` is there too, and `TestTheOwnerOfAllOwnerlessBucketsGetsNothingThatIsMovedOutOfThem` in `cmd/mayfly`.
