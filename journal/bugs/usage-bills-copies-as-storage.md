# `usage` billed copies as storage

**State:** fixed for this release's logs. Those of 505ead59 give only a bound, and `TestACopyInTheLogOfAnEarlierReleaseIsNotBilledAsStorage` is expected to fail. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** One object was copied 19 times. `usage` gave 20 times the storage that the bucket held.

**Cause.** Gateways logged the quotas' accounts, in which a copy counts in full.

**Fix.** The leading gateway also logs what copies spare each bucket, and the bill leaves that out. The versions of one content bear it in equal parts. The figure comes from a scan. A count that the judge keeps would be exact at every moment, but needs a new record, and a scan of every existing store all the same.

**Test.** `TestTheBillLeavesOutTheBytesThatCopiesShare` in `test`, which fails without the fix.
`TestNoCopyIsBilledBeforeAScanHasSeenIt` and `TestStorageInTheLogOfAnEarlierReleaseIsCalledAnUpperBound` are in `internal/admin/audit`.

**Cost.** With an access log and any copy, a scan for a hundredth of the time. At first that was a fixed share, so a large catalog billed new copies in full for many minutes.
Now a change of a hundredth of the stored bytes brings the next scan on, for up to half of the time (`TestNewCopiesInALargeCatalogLeaveTheBillOfADayRight`).

**Earlier logs.** Those of 505ead59 overstate, and no program can mend that. A log that begins after a copy was made is byte for byte that of a store in which the same bytes were uploaded twice.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible for a log that begins after the copy. But that of the expected failure holds both the PUT and the copy, and `usage` could follow keys through it. Also, copies that replace objects of their own size change no stored bytes, so a large catalog still waits long for its scan. Watching the released bytes too would end that.

**Since then.** Following keys was not built: the log lacks what lifecycle rules delete, so it would bill too little. The report now says that such a log's storage is an upper bound, which is all that it shows.
And a bucket is billed for no more than it took at the last scan, so no new copy is ever billed. The bill is thus a series of true samples. Uploads count a second later, or two scans' time in a large catalog with copies.
