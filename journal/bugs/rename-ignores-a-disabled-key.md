# A rename replaced a sound object with one under a disabled KMS key

**State:** fixed. **Found by:** a tester.

**How it showed.** Two minutes after a key was disabled, a copy of one of its objects got 403. A rename of it succeeded, and the object that it replaced was gone.

**Cause.** Copies and Completes ask whether the keys of the bytes that they take over still work. Neither path of a rename did.

**Fix.** Both ask (`s3api/rename.go`). Unlike a copy, a rename does not begin its answer while it waits, since few clients look for an error in its 200. A rename in a link reads its source, so the bucket refuses it.

**Cost.** In a store that uses KMS, a rename takes one more read of the catalog, and asks the bucket as a copy does.

**Test.** `TestARenameReplacesNothingWithBytesOfADisabledKey` in `internal/s3api`.
