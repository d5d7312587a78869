# rclone got 403 under the guide's policy for one prefix

**State:** fixed. **Found by:** a review of the documents, by somebody who did not write them.

**How it showed.** With such a key, rclone failed to copy a single file, and at `rcat`, `touch` and `mkdir`. A `sync` worked, so the first test passed without the fix.

**Cause.** Unless it has listed the bucket, it sends CreateBucket before it uploads, and goes on only if that works or says that the bucket exists. The policy does not allow it, so the answer was AccessDenied.

**Fix.** The request is still refused, but with BucketAlreadyOwnedByYou if the key's account has that bucket and its policy allows something in it. To add `s3:CreateBucket` to the guide would have mended no policy that is in use.

**Test.** `TestExpiringKeys/in_use/rclone` in `test/clients` takes the policy from the guide, and fails without the fix.

**Cost.** Such a key can learn that its own bucket exists, which any read told it already.
