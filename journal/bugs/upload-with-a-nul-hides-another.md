# An upload whose key had a NUL hid another from a listing

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** With uploads of `a` and of `a`, NUL, `/b`, no page of ListMultipartUploads by folders had the first.

**Cause.** A record's name is the key, a NUL and the id. So the second upload sorts before the first, and the next page passed over every name up to its marker.

**Fix.** CreateMultipartUpload refuses, with 400, just those keys that could sort so: a NUL is last, or is followed by `0` or less, which is how every id begins. For uploads that were begun before, a page that follows such a group passes over no name, so none is hidden. Those can still be listed out of order until they end.

| option that lost | why |
| --- | --- |
| escape the NUL in the record's name | Older nodes would not find such a record, so it needs a level, and the upgrade could not be a rolling one |
| sort in the listing | It takes a further scan for each NUL of each key, which one user could make a million for a page |
| refuse every NUL | Built first. It broke `TestANulInAKeyDoesNotConfuseAListingOfUploads`, and keys that do no harm |

**Tests.** `TestNoUploadIsBegunWhoseKeyHasANULThatWouldDisorderAListing` in `internal/s3api`, and `TestAnUploadWhoseKeyHasANULHidesNoOtherFromAListing` in `internal/store`. Both fail without the fix.

**Cost.** Such a key can still be written by a PUT, a copy or a rename, but not in parts.
