# Functions that ran other code for a moment left memory empty for 15 minutes

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** For 10 s the functions answered 200 with other JSON, as placeholder code does before `provision`. `status` named no problem, and afterwards nothing returned to memory. Reads succeeded from the bucket.

**Cause.** Any JSON passed for an instance's answer. Its generation was then zero, which the owner took for another store's, and so it rested the slot.

**Fix.** An answer without a boot id counts as a function that has failed (`link/lambda.go`). That is reported, and tried again within seconds.

**Test.** `TestWhatThePlatformsAnswersMean` in `internal/fleet/link` fails without the fix.

**Cost.** None.
