# Objects under the bucket's default KMS key were kept on agents' disks

**State:** fixed, before the disk cache was released. **Found by:** the mount's developer, by reading.

**How it showed.** With a KMS key as the default of the store's bucket, as the stack's `kmsKey` sets it up, agents cached objects in the clear without `--cache-kms`.

**Cause.** A version names a key only if its writer did, and the gateway told the agent only that. The cache's own test began at that flag, so it could not see who sets it.

**Fix.** Once the store's bucket has used a KMS key, every object of the store's own buckets counts as being under one.

**Test.** `TestAnObjectUnderTheBucketsDefaultKMSKeyStaysOffTheDisk`, which fails without the fix.
