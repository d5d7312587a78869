# A link dropped two headers that clients go by

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** Under an immutable prefix, s3cmd said "MD5 signatures do not match" of a sound object under KMS. And in a listing, restored objects looked unrestored.

**Cause.** A remembered answer [claims no encryption](move-keeps-a-claim-of-encryption.md#how-it-ended), but `aws:kms` is also how a client knows that the ETag is no MD5. `x-amz-optional-object-attributes` was not passed on.

**Fix.** A remembered ETag keeps the `aws:kms` that it came with, though still no key. The other header is passed on.

**Test.** `TestARememberedLinkedObjectStillSaysWhyItsETagIsNoMD5` and `TestALinkedListingAsksForTheAttributesThatItsClientWants` in `internal/s3api`, which fail without the fix.

**Cost.** None.
