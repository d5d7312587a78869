# A repeated backup kept a list of every blob that the last one named

**State:** fixed, before it was released. **Found by:** a tester of the operator's tools. With 24,000 copies of an object of 1,000 parts, a second backup took 2.6 GB, where 62376a93 took 1.3. The guide promises 2.

**Cause.** To scan the two catalogs side by side, the backup collected each mention of a blob in the last one, without a bound.

**Fix.** That change is undone, so the scan marks the inventory in place. It had saved 0.9 s of a backup.

**Test.** It has none of its own. The difference shows only in the peak memory of millions of blobs, which took the tester seven minutes and 7 GB of disk.
