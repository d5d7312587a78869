# Disabling an earlier KMS key stops all writes

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** The bucket's default key is changed, and the earlier one is disabled. Every write gets 503.

**Cause.** The epoch record stays under the key that was the default when it was written. Nodes read it to prove that the bucket is their store's.

**Fix.** Running nodes write anew whatever the store needs and can no longer read, which puts it under the present default.

- The guard has its record's bytes, and a listing shows by the ETag that the object is still that one. Members see to the record of their own epoch.
- The upkeep answers a refused key with a checkpoint that shares no table with the last.
- Older epoch records, a restore's use and a backup's trace are done without, or known by a listing.

**Options.** To know the record by its ETag alone would accept writes that no restart could serve.

**What it cannot cover.** If the key is disabled while no node runs, nobody has those bytes. Enable it, start the store, and disable it again.

**Cost.** Under KMS, each member reads two small objects every 5 s. Each check of the upkeep reads one more byte.

**Test.** `TestAStoreOutlastsTheEarlierKeyOfItsOwnRecord` in `test`, against a proxy that stands for KMS.

**Checked** by a tester of the members' fixes, who wrote none of this. What it cannot cover is rightly argued, but wider: a gateway must lead, and the nodes must run on until its next check, which took 7 s in one run.

**A failure in CI.** The test once restarted its nodes after 6 s, where it takes about 10, and the rebuild met a table under a disabled key. It had waited for any manifest under the new key.
By reading, that was the copy of the checkpoint before, which is written a trip after its original. The test now waits for a checkpoint that has both a part and its manifest under that key.
