# An upload whose key had a NUL hid another from a listing

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** With uploads of `a` and of `a`, NUL, `/b`, no page of ListMultipartUploads by folders had the first.

**Cause.** A record's name is the key, a NUL and the id. So the second upload sorts before the first, and the next page passed over every name up to its marker.

**Fix.** CreateMultipartUpload refuses, with 400, just those keys that could sort so: a NUL is last, or is followed by `0` or less, which is how every id begins. Uploads that were begun before could still be listed out of order, as a tester of this fix found, and could hide others or keep a listing from ending.

So a page is now sorted as it is read. It begins at the first record of its marker's key, and ends once it is full and has reached a record that is in order, before which all lesser ones lie. That takes no further scan. It reads again those uploads of the marker's key that earlier pages have shown.

| option that lost | why |
| --- | --- |
| escape the NUL in the record's name | Older nodes would not find such a record, so it needs a level, and the upgrade could not be a rolling one |
| look for each key's early records by a scan | It takes a further scan for each NUL of each key, which one user could make a million for a page |
| refuse every NUL | Built first. It broke `TestANulInAKeyDoesNotConfuseAListingOfUploads`, and keys that do no harm |

**Tests.** `TestNoUploadIsBegunWhoseKeyHasANULThatWouldDisorderAListing` in `internal/s3api`, and `TestAnUploadWhoseKeyHasANULHidesNoOtherFromAListing` and `TestUploadsWhoseKeysHaveNULsAreListedInOrder` in `internal/store`. They fail without the fix.

**Cost.** Such a key can still be written by a PUT, a copy or a rename, but not in parts.
