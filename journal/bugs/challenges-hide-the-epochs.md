# A thousand leftover challenges hid the store's id

**State:** fixed. **Found by:** a tester of the members, who did not write the code, by reading. It was not shown on the real programs.

**How it would show.** A member that is killed while it challenges leaves its key behind, and only a live catalog deletes those. After a thousand such starts the bucket would seem to have no epoch record, and so no store.

**Cause.** Challenges sort before the records, and the listing ended after a thousand keys of any kind.

**Fix.** It ends after 500 records, or with the folder.

**Test.** `TestLeftoverChallengesHideNoEpoch` in `internal/metadata/identity`, which fails without the fix.

**Cost.** A further listing for each thousand challenges.
