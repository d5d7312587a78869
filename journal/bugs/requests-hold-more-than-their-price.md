# Some requests hold more memory than their price

**State:** open. **Found by:** a tester of [the memory limit's fix](gateway-passes-its-memory-limit.md), who did not write the code. 505ead59 passes its limit too.

**How it showed.** A gateway of 256 MiB (268 MB) reached 668 MB under 600 batch deletes of 1,000 keys, 300 MB under 1,500 whose last byte was late, and 285 MB under 3,500 unfinished heads of 30 kB, which need no key.

**Causes.** The ledger admits by a fixed price: 20 KiB for a connection and 56 KiB for a request. What it measures beyond that shrinks the data path, but refuses nobody.

- A batch of 1,000 short keys is a small document, which no budget counts, yet it holds about 1 MB until it is committed.
- Any request may hold 64 KiB of a document beside its price.
- A head may have 32 KiB, and is read before any request is counted.

**Test.** `TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice` in `internal/s3api` is an expected failure.
