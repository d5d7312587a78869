# A presigned URL for ten bytes gave the whole object

**State:** fixed. **Found by:** a tester.

**How it showed.** A URL was signed with `Range: bytes=0-9`. Its holder added `If-Range` with any other ETag, and got all 3 MiB.

**Cause.** Only `x-amz-*` headers had to be signed. But HTTP lets some headers override others.

**Fix.** The check of a signature refuses an unsigned header that can lift a signed one (`auth.liftedBy`), so the rule holds for every operation and both kinds of bucket. `If-Range` lifts `Range`, `If-Match` lifts `If-Unmodified-Since`, and `If-None-Match` lifts `If-Modified-Since`. A linked bucket may also ignore a delete's size or date beside `If-Match`. A link now refuses `Range` beside `partNumber` itself, and does not leave that to its server.

Version 4 covers every parameter. Version 2 covers no range and no `If-*` header, so it has none to lift.

A tester of the fix found the same by another way: presigners move a delete's size or date into the query, where the check did not look. So a link now judges both itself beside an ETag, at the price of a HEAD (`TestALinkedDeletesSizeAndDateAreJudgedBesideItsETag`).

**Cost.** A client that adds `If-Range` to a URL whose range is signed gets 403.

**Test.** `TestTheHolderOfAURLCannotAddAHeaderThatLiftsASignedOne` in `internal/s3api`.
