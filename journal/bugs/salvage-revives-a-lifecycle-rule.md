# Salvage brought back a lifecycle rule, which then expired objects whose own entries all survived

**State:** fixed. **Found by:** a tester.

**How it showed.** A rule that emptied a bucket was removed, and that entry was lost. Seconds after salvage, all the objects that had been written since were gone. No doubt was printed.

**Cause.** Salvage kept every bucket's rules, though any lost entry may have changed them.

**Fix.** If entries are lost, salvage removes all lifecycle rules, and prints each as a doubt.

**Test.** `TestSalvageRevivesNoLifecycleRule` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** After a salvage, the rules must be set again.
