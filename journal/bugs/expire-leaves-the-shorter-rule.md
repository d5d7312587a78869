# `mayfly expire --set` left a shorter rule deleting

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** `--after 30d --set` said that the rule was set. An earlier rule of one hour for the same prefix went on deleting, if it was spelt `Filter: {}` or `Prefix`. `--remove` did not find it either.

**Cause.** The command compared one spelling of a filter, and never asked what the other rules do to the same objects.

**Fix.** One function finds a rule's scope in any spelling. Every rule in hours with just that scope is replaced or removed; if it also aborts uploads, that part stays.
Other rules are not the command's to change. The preview names each that may delete sooner, and `--remove` each that goes on deleting. `--set` fails and changes nothing if one would delete the whole prefix sooner, such as a rule in days or one for a wider prefix.

**Test.** `TestSetGoesByWhatTheOtherRulesMean` in `internal/admin/expiry`, which fails without the fix.

**Cost.** A preview takes one more request.
