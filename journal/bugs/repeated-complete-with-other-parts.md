# A Complete that named other parts than the object was made of got 200

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Two clients sent different bytes as part 1. After one had completed the upload, the other's Complete got 200 as well.

**Cause.** A repeat was recognised by its part numbers alone.

**Fix.** The front end holds the version that the store returns to all that the request says: the parts' ETags and checksums, the size and the whole
checksum. Otherwise the answer is `NoSuchUpload`.

**Test.** `TestARepeatedCompleteMustDescribeTheObjectThatWasMade` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
