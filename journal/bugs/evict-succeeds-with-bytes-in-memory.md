# `evict` exited with 0 although it found bytes in memory

**State:** fixed. **Found by:** a tester, beside [the restore that undid an eviction](restore-undoes-an-eviction.md).

**How it showed.** One of 300 objects was being read while they were evicted. `mayfly evict` printed that it was in memory, and exited with 0. So a script went on to restart the gateways, as [the guide](../../docs/guide/audit.md) says, and the bytes stayed.

**Cause.** The second pass only counted. Nothing judged what it found.

**Fix.** A stripe of which the second pass finds any chunk has failed, and its key is listed. A tiny object lives in the catalog and has no stripe, so it counts as in memory and fails nothing.
A read after that pass still brings an object back, as reads are meant to.

**Test.** `TestEvictFailsForWhatIsBackInMemoryButNotForATinyObject` in `internal/admin/residency`, which fails without the fix. In the case above, `evict` now exits with 1 and names the key, and with 0 once the reader has stopped.

**Cost.** Evicting a prefix that is being read or written can exit with 1. The rest of it is evicted all the same.
