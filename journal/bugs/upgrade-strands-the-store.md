# On a server that ignores checksums, the upgrade left a store that no version served

**State:** fixed. **Found by:** a tester, before any release had it.

**How it showed.** The new members wrote their epoch record, tested the bucket, and exited. The old version then refused format 3.

**Cause.** The bucket was tested only before the first append.

**Fix.** A founder tests it before it raises a store's format, and exits if it is unfit.

**Test.** `TestAnOlderStoreIsLeftAloneIfThisVersionCannotUseItsBucket` in `internal/metadata/etcdnode`, which fails without the fix.

**Cost.** A few requests, once in an upgrade.
