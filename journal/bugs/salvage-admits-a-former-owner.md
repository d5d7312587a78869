# After a salvage, a gateway that had run on let a bucket's former owner list it

**State:** fixed. **Found by:** a tester.

**How it showed.** One user deleted a bucket, another created that name, and the entry of the deletion was lost. The operator gave the bucket to the second with `--bucket-owner`. At a gateway that had served the first, she could still list it.

**Cause.** A gateway admits the owner that it remembers, and has the catalog check the incarnation alone. Salvage gave an old incarnation a new owner. So it did when a surviving creation got the stamp of a lost one.

**Fix.** When the loss is accepted, those buckets get an incarnation that none has had (`Salvager.Reincarnate`).

**Test.** `TestSalvageGivesNoFormerOwnersIncarnationToAnother` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** A write to such a bucket that is under way across the salvage is refused, as if the bucket had been made anew.
