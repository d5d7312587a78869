# `usage` billed copies as storage

**State:** fixed, once a scan has seen the copies. Open for logs of 505ead59. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** One object was copied 19 times. `usage` gave 20 times the storage that the bucket held.

**Cause.** Gateways logged the quotas' accounts, in which a copy counts in full.

**Fix.** The leading gateway also logs what copies spare each bucket, and the bill leaves that out. The versions of one content bear it in equal parts. The figure comes from a scan. A count that the judge keeps would be exact at every moment, but needs a new record, and a scan of every existing store all the same.

**Test.** `TestTheBillLeavesOutTheBytesThatCopiesShare` in `test`, which fails without the fix.
`TestACopyInTheLogOfAnEarlierReleaseIsNotBilledAsStorage` in `internal/admin/audit` shows the bill from a log of 505ead59, with the copy in it and without, and is expected to fail.

**Cost.** With an access log and any copy, a scan for a hundredth of the time. At first that was a fixed share, so a large catalog billed new copies in full for many minutes.
Now a change of a hundredth of the stored bytes brings the next scan on, for up to half of the time (`TestNewCopiesInALargeCatalogLeaveTheBillOfADayRight`).

**Left.** Logs of 505ead59 still overstate, and no program can mend that. A log that begins after a copy was made is byte for byte that of a store in which the same bytes were uploaded twice.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible for a log that begins after the copy. But that of the expected failure holds both the PUT and the copy, and `usage` could follow keys through it. Also, copies that replace objects of their own size change no stored bytes, so a large catalog still waits long for its scan. Watching the released bytes too would end that.
