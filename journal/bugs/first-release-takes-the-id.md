# Members of the first release that were started on an upgraded store took its id

**State:** fixed. **Found by:** a tester.

**How it showed.** They could not read the log, and served nothing. But at their next start the new members exited, and with `--old-catalog-stopped` the store got another id. No data was lost.

**Cause.** e720583 knows no formats, so it wrote an epoch record without an id, and the newest record counted.

**Fix.** Such records are passed over if the last epoch that was opened has format 3 or later.

**Test.** `TestTheFirstReleaseDoesNotTakeAnUpgradedStoresID` in `internal/metadata/identity`, which fails without the fix.

**Cost.** None in a store that has no such record.
