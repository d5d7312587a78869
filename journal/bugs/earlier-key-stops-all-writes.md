# Disabling an earlier KMS key stops all writes

**State:** open. **Found by:** a tester of clients, who did not write the code.

**How it shows.** The bucket's default key is changed, and the earlier one is disabled. Every write gets 503.

**Cause.** The epoch record stays under the key that was the default when it was written. Nodes read it to prove that the bucket is their store's.

**What is left to try.** A running node could know the record by its ETag. But no node could start, so the store would accept writes that a restart could not serve.
The store would have to write its records and tables anew when the default changes. Epoch records are now written only once.

**Test.** `TestAStoreOutlastsTheEarlierKeyOfItsOwnRecord` in `internal/backing` is expected to fail.
