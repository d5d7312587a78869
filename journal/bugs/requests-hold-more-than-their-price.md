# Some requests hold more memory than their price

**State:** fixed. **Found by:** a tester of [the memory limit's fix](gateway-passes-its-memory-limit.md), who did not write the code. 505ead59 passes its limit too.

**How it showed.** A gateway of 256 MiB (268 MB) reached 668 MB under 600 batch deletes of 1,000 keys, 300 MB under 1,500 whose last byte was late, and 285 MB under 3,500 unfinished heads of 30 kB, which need no key.

**Causes.** The ledger admits by a fixed price: 20 KiB for a connection and 56 KiB for a request. What it measures beyond that shrinks the data path, but refuses nobody.

- A batch of 1,000 short keys is a small document, which no budget counts, yet it holds about 1 MB until it is committed.
- Any request may hold 64 KiB of a document beside its price.
- A head may have 32 KiB, and is read before any request is counted.

**Fix.** A batch of over 16 keys waits up to 10 s for room before it is decoded. The room is 64,000 keys, or 16,000 at 500 MB and less. A request with a document of over 16 KiB counts twice in the ledger.
At 256 MiB the 600 batches now take 210 MB, the 1,500 late ones 202, and 256 prompt clients 211 where they took 324. Each is one run on five busy cores.

A head is charged as it arrives, by its bytes and its lines, and until its request ends (`connlimit/memory.go`). If connections then hold too much, the one that has waited longest is closed.
The 3,500 heads now take 205 MB, and 16,000 take 206.

**Options and wrong guesses.** The ledger could refuse by what it has measured, but a crowd arrives between two collections. A first test measured the heap while the log hung, and passed without the fix:
the log refuses what is beyond its 20,000 keys, so the memory is held only briefly.

**Cost.** Fewer requests with documents fit at once: about 550 at 256 MiB. Batches wait in the order of their arrival, whoever sent them. Batches for linked buckets are not charged by their keys, and were not measured.

**Tests.** In `internal/s3api`, `TestASmallGatewayWorksOnFewBatchesAtOnce` and `TestSmallDocumentsCountAgainstTheMemoryLimit` fail without the fix. `TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice` compares the heap with what the ledger counts, for heads of three shapes.
