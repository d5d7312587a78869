# A second catalog opened beside members that had lost the bucket, and the first went on serving deleted keys

**State:** fixed. No fix is possible for the reads of a catalog that was falsely declared stopped, while none of its nodes reaches the bucket. **Found by:** review of ced245f.

**How it showed.** All three members were cut off from the bucket, but their gateways were not. A second catalog was started with `--old-catalog-stopped`, and deleted a key. Fifteen seconds later the first still served it.

**Cause.** Only members answered a challenge, and only they looked for a later epoch.

**Fix.** Gateways do both too (`gateway/defend.go`). What is left needs a false promise by the operator, and a catalog of which no node reaches the bucket: its reads from memory may be stale. It cannot tell that from an outage, in which such reads are promised, so no fix is possible. [Its writes are refused](replaced-catalog-acknowledges-a-write.md).

**Test.** `TestAGatewayAnswersAChallengeOnlyForACatalogThatServes` and `TestAGatewayServesNothingFromACatalogThatWasReplaced` in `internal/gateway`, which fail if `defend` does nothing.

**Cost.** Each gateway lists `epochs/` every 2 s.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible while reads from memory must outlast an outage of the bucket. A lease would end the stale reads, and break that promise.
