# Members that spelt the bucket's endpoint differently formed no store, and logged no reason

**State:** fixed. **Found by:** a tester.

**How it showed.** In an empty bucket, with another spelling of `--backing-endpoint` on each member, no catalog opened.

**Cause.** Until a bucket has a store's id, only the words of their flags tell members that they have the same one. That is meant, but each left the others out without a line.

**Fix.** Each warns, with both spellings (`etcdnode/store.go`), and [the guide](../../docs/guide/catalog.md) says that founders must agree.

**Test.** `TestMembersThatSpellANewStoresBucketDifferentlySayWhyTheyWait` in `internal/metadata/etcdnode`, which fails without the fix.

**Cost.** None.
