# A held PUT revived a deleted key once the catalog had forgotten the delete's date

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** A PUT was held on its way for two minutes. Its key was deleted 4 s after it was signed, and 600,000 other keys were then changed. The PUT got 200, for 5 keys of 10.

**Cause.** The table of signatures' dates has a fixed size, and a name that it lacked passed for one that was never signed.

**Fix.** A slot drops its earliest date, and a name that a full slot lacks counts as having the earliest that is left. The table of ACL changes already had that rule, and both now share it.
The table of attempts cannot, since their numbers have no order among calls. The promise names its size.

**Test.** `TestAForgottenDateIsNotTakenForNone` in `internal/metadata/catalog`, which fails without the fix.

**Cost.** A write gets 503 if about 500,000 keys have changed since its date. That [refuses some clients with slow clocks](slow-clock-is-refused-in-a-busy-store.md).
