# A gateway that could store no segment stayed ready, if its small probe got through

**State:** fixed. **Found by:** a tester's attack on [an earlier fix](refused-only-what-exists.md). No answer was wrong.

**How it showed.** A proxy refused one gateway's PUTs of segments, as a policy by prefix would, or never answered them. The gateway stayed ready for good, and an agent sent it half of its writes, which failed.

**Cause.** The probe writes 7 bytes under `probe/`, and its success counted for all writes.

**Fix.** Writes of segments are counted apart. If none has been answered for three checks since one began, the gateway writes 16 KiB into a segment's folder, and has lost the bucket while that fails.
The gateways that it asks try the same, so that all stay ready if all are refused. That a gateway stays ready if it [can store only small segments](gateway-that-stores-only-small-segments-stays.md) is a bug of its own.

**Test.** `TestTheBucketIsLostIfOnlySegmentsCannotBeStored` in `internal/gateway`, which fails without the fix. In the tester's two cases the agent now fails no write that begins after 12 s, where it had failed 65 of 131, and 2 of 7.

**Cost.** One PUT and one DELETE after 3 s in which no segment was answered. The request by which gateways ask each other to probe has a new field.
