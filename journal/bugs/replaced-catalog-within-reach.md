# A catalog that had only lost the bucket could be replaced, and served stale reads

**State:** fixed. **Found by:** a tester, who gave `--old-catalog-stopped` while the old members were cut off from the bucket, but still answered at their addresses.

**Cause.** New founders asked for signs of life only through the bucket.

**Fix.** They also ask each address of the last epoch record for its status. They exit if one has a leader, in the same store and a bucket of the same name. Silence refuses nothing.

The first version of the test failed once in CI. A new store's founder learned the store's id only from its next look at the bucket, and the test cut it off before that, so its status named no store. The member that opens an epoch now knows the id at once.

**Still possible.** An old catalog that is cut off from both the bucket and the new members serves stale reads. So does one that the new members cannot ask, because its links have TLS under another cluster secret.

**Cost.** A takeover waits up to 2.1 s for silent addresses. A copy under the same bucket name, on another server, cannot be taken over while the original's members are within reach.

**Tests.** `TestACatalogThatHasLostTheBucketIsNotReplacedWhileItAnswers`. `TestACatalogThatMissedItsReplacementExits` still has an old catalog that nobody can reach.
