# An upload's id reached files outside a linked bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** On versitygw, a key that might only upload under one prefix sent `uploadId=../../../other`. Its parts overwrote files in other buckets, and its aborts deleted folders, also under immutable prefixes.

**Cause.** Only keys were checked as paths. The id was passed on as it came, and a server that keeps files joins it to a path.

**Fix.** Every request to a linked bucket passes `Request.checkPaths`: its key, upload id, upload-id marker and prefix. A backslash counts as a slash, and versitygw's folder of parts is no key. A part's number must be a number, and must be there. No header that is passed on names a file, and a copy's source is read by the gateway, as a key.

**Test.** `TestNoValueThatAServerMightTakeForAPathIsPassedOn` in `internal/s3api`, which fails without the fix.

**Cost.** A server whose upload ids contain `/`, `\` or `%` cannot take uploads in parts through a link. S3's and versitygw's do not.
