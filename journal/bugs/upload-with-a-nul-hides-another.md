# An upload whose key had a NUL hid another from a listing

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** With uploads of `a` and of `a`, NUL, `/b`, no page of ListMultipartUploads by folders had the first.

**Cause.** A record's name is the key, a NUL and the id. So the second upload sorts before the first, and the next page passed over every name up to its marker.

**Fix.** CreateMultipartUpload refuses a key with a NUL, with 400. For uploads that were begun before, a page passes over only its marker's own name, so none is hidden. Those can still be listed out of order until they end.

| option that lost | why |
| --- | --- |
| escape the NUL in the record's name | Older nodes would not find such a record, so it needs a level, and the upgrade could not be a rolling one |
| sort in the listing | Every page would have to read all uploads of its marker's key again |

**Tests.** `TestNoUploadIsBegunWhoseKeyHasANUL` in `internal/s3api`, and `TestAnUploadWhoseKeyHasANULHidesNoOtherFromAListing` in `internal/store`. Both fail without the fix.

**Cost.** Such a key can still be written by a PUT, a copy or a rename, but not in parts.
