# A lifecycle rule with a misplaced filter expired the whole bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A rule for `tmp/` whose filter was beside the rule, repeated, nested or bare text was accepted, and expired every object.

**Cause.** `encoding/xml` skips what it has no field for, and keeps the last of a repeated element. Every other XML body had the same weakness: a
batch with two keys in one `Object` deleted the second.

**Fix.** `s3api/strictxml` walks the document beside the type that it is decoded into, and refuses whatever would be skipped. Every body that a client
sends goes through it. Rules that were stored earlier are not looked at again: `get-bucket-lifecycle-configuration` shows them as they were
understood.

**Test.** `TestALifecycleRuleIsUnderstoodWholeOrRefused` and `TestNoPartOfAnyDocumentIsSkipped` in `internal/s3api` fail without the fix.

**Cost.** Each document is parsed twice, which was not measured. Sloppy documents that used to pass get 400.
