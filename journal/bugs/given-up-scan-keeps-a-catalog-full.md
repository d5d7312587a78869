# A full catalog that had been emptied refused writes for five more minutes

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** A catalog of 32 MiB was filled, rebuilt beside deletes, and emptied. One member stayed at 29.9 MB, and every PUT got 507 for 300 s.

**Cause.** The search for holes after a rebuild takes each page from a new snapshot. The member took the scan of each earlier one for unfinished, kept that state for five minutes, and so could free nothing.
The first guess was the count of receipts, which stops early. That has the same flaw, but was not the trigger.

**Fix.** A scan that stops early, or goes on in another snapshot, now asks for one last page that has no next. That covers the sweep, expiry and fsck too, and members of 505ead59 understand it.

**Cost.** One small request for each such scan.

**Test.** `TestAScanThatIsGivenUpKeepsNoState` in `internal/metadata/catalog`.
