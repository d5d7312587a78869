# Two kinds of linked copy believe a HEAD's bare refusal

**State:** fixed. **Found by:** a tester of [related fixes](proxys-404-passes-for-an-absent-key.md), who did not write them.

**How it shows.** With 30% of an object's requests throttled by KMS, 8 of 100 copies of it got 400, which SDKs do not repeat. And one stray 404 as an upload began made its copy onto itself fail with 412. Nothing is changed.

**Cause.** `head` in `linked/send.go` takes a second 400 for the HEAD's own, though a GET has found the object. `StateBefore` does not confirm a 404.

**Fix.** A 400 that a GET does not share is believed only at the eighth HEAD. `StateBefore` confirms its 404.
To do that by a HEAD and then a GET cost each upload of a new key a request, which a test of costs caught. So the GET comes first, since its 404 has a code.
At first any failure of that GET failed the upload, which a tester showed with an unavailable KMS key (`TestAnUploadBeginsThoughItsKeysPresentBytesCannotBeRead`).

**Cost.** One more GET for an upload to a key that exists.

**Test.** `TestACopyOutlastsTwoThrottledHeadsOfItsSource` and `TestAStray404AsAnUploadBeginsDoesNotFailItsCopyOntoItself` in `internal/s3api` fail without the fix.
