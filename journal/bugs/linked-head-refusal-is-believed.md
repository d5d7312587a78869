# Two kinds of linked copy believe a HEAD's bare refusal

**State:** open. **Found by:** a tester of [related fixes](proxys-404-passes-for-an-absent-key.md), who did not write them.

**How it shows.** With 30% of an object's requests throttled by KMS, 8 of 100 copies of it got 400, which SDKs do not repeat. And one stray 404 as an upload began made its copy onto itself fail with 412. Nothing is changed.

**Cause.** `head` in `linked/send.go` takes a second 400 for the HEAD's own, though a GET has found the object. `StateBefore` does not confirm a 404.

**What is left to try.** To repeat the HEAD after a 400 as after a 404, and to use `head` in `StateBefore`, at one more GET for each upload of a new key.

**Test.** `TestACopyOutlastsTwoThrottledHeadsOfItsSource` in `internal/s3api` is expected to fail.
