# ListMultipartUploads with the prefix `u\0` listed the key `u`

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** As the title says. Likewise the key marker `u` skipped the key `u\0x`.

**Cause.** An upload's record is named by its key, a NUL and its id, and the listing trusted a range of those names.

**Fix.** Each key is compared with the prefix and the marker.

**Test.** `TestANulInAKeyDoesNotConfuseAListingOfUploads` in `internal/s3api`, which fails without the fix.

**Cost.** Two comparisons for each listed key.
