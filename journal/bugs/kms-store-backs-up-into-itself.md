# A store under KMS could be backed up into one of its own buckets

**State:** fixed. **Found by:** a tester of the operator's tools, who gave a gateway of the same store as `--to-endpoint`. The backup finished, and would have been lost with the store.

**Cause.** The guard looks for the run's record among the store's objects, and compared its inline bytes. Under KMS even tiny objects are kept in segments.

**Fix.** It compares the ETag, which is the record's MD5 however the bytes are kept. That costs nothing.

**Test.** `TestATargetThatIsABucketOfTheStoreIsRefusedHoweverItsRecordIsKept`.
