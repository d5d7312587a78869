# A full catalog that had been emptied refused writes for five more minutes

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** A catalog of 32 MiB was filled, given 22 batches of deletes, and emptied. One member stayed at 29.9 MB, and every PUT got 507 for 300 s.

**Cause.** The upkeep stops counting receipts once it has enough. The member took that scan for unfinished, kept its state for five minutes, and so could free nothing.

**Fix.** Any scan whose visitor stops it now asks for one last page that has no next. That covers the sweep too, and members of 505ead59 understand it.

**Cost.** One small request for each such scan.

**Test.** `TestAScanThatIsGivenUpKeepsNoState` in `internal/metadata/catalog`.
