# Tiny objects were judged by the wrong KMS key

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** The default was changed from A to B, and A was disabled. Tiny objects of A were still served. Those of B got 403 if the store's epoch record was under A.

**Cause.** A tiny object was kept in the log, which is rewritten under each day's default. And the failure of a connection's guard, which reads the epoch record, passed for the request's own.

**Fix.** In a store that uses KMS, a tiny object gets a segment like any other. The guard's refusal no longer counts as one of the object's key.

**What is left.** [Tiny objects of earlier releases](earlier-tiny-object-outlasts-its-key.md), and [a key that the store's own records are under](earlier-key-stops-all-writes.md), have their own entries.

**Test.** `TestNoBytesOutlastAnEarlierDefaultKey` in `internal/s3api`, and `TestARefusedKeyOfTheStoresRecordIsNotTakenForAnObjects` in `internal/backing`. Both fail without the fix.

**Cost.** Under KMS, a PUT of up to 4 KiB costs one more request, and its reads come from memory or the bucket, not from the catalog. Not measured.
