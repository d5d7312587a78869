# Lifecycle rules ran on a plain copy of a store whose catalog this release had never rebuilt

**State:** fixed. **Found by:** a tester of [the fix for copies](rules-run-on-a-restored-store.md). All five objects of the copy expired, and `status` reported nothing.

**Cause.** The bucket's name and date were recorded only when an epoch was opened, and a rolling upgrade opens none.

**Fix.** A member that leads adds them to the running epoch's `.opened` record, if that lacks them. Release 62376a93 ignores the two fields.
That leaves a copy which was made before any new member led. So if no site is recorded, and no member has a note of the store, the rules are paused.
Members that have notes refuse a bucket that lacks their entries, so what they accept is the store's latest state, in which the rules are meant to run.

| option that lost | why |
| --- | --- |
| a key of its own for the site | It needs a second reader, and a rule for which of two records counts. |
| pause whenever no site is recorded | Every upgrade that stops all nodes would pause the rules. |
| compare the guard's date with the dates of the store's buckets or segments | It misses a replica that keeps dates, and needs a margin for clocks. |

**Cost.** One GET when a member first leads. An upgrade that starts all members on empty disks pauses the rules, which `mayfly status` reports.

**Tests.** `TestARollingUpgradeTellsAStoreFromItsCopy`, and `TestACopyOfAStoreThatOnlyAnEarlierReleaseHasOpenedPauses`. The latter was expected to fail, and now also makes the call that members without notes make. The two tests in `test/site_test.go` show that real members make those calls.
