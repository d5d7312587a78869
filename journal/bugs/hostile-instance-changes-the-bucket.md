# A hostile instance changed an object in the bucket, through a copy

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An instance's memory was changed so that its checksums still fitted. After a copy of the object onto itself with a new checksum
algorithm, the bucket held the forged bytes. UploadPartCopy, a new encryption, and copies from and to linked buckets would have done the same.

**Cause.** A copy that moves bytes read them as a GET does, and a CRC is no defence against forgery.

**Fix.** Such a copy sets `Intent.Stored`. Its stream asks neither the directory nor another gateway, and its pieces are private: it shares none with
other readers, and takes none from the cache. Comparing the ETag would not do, since a range or a multipart object has no MD5.

**Test.** `TestBytesThatWillBeStoredComeFromTheBucketAlone` in `internal/datapath`, and `TestNoCopyStoresWhatAnInstanceHasForged` in `internal/s3api`.
Both fail without the fix.

**Cost.** A copy that moves bytes always pays the bucket's requests and speed for its source, and does not warm it. This was not measured. A plain
CopyObject still moves none.
