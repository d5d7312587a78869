# A repeated Complete in a link said that nothing was changed, although it had taken effect

**State:** fixed. **Found by:** a tester.

**How it showed.** An upload appended to its own key, and the answer to its Complete was lost. The repeat got 412 at the gateway that had copied the part, so its client appended the same bytes again.

**Cause.** When the key has changed, the gateway asks whether the upload is still open, to tell its own change from another's. It asked through `UploadAlgorithm`, which had since been given a cache.

**Fix.** It asks the bucket, with `LacksUpload`. A Complete that names a version's id does the same before it reports that the id has failed.

**Cost.** None beyond the request that was always meant to be sent.

**Test.** `TestARepeatedCompleteDoesNotDenyItsOwnEffect` in `internal/s3api`.
