# A lifecycle rule with an empty `And` was accepted, and would expire every object

**State:** fixed. **Found by:** a tester.

**How it showed.** `<Filter><And/></Filter>` got 200. A program that builds a filter from an empty list writes that.

**Cause.** An `And` with no tests was taken for no filter.

**Fix.** It gets MalformedXML. Rules that are stored already stay as they are.

**Test.** A case in `internal/s3api/buckets_test.go`, which fails without the fix.

**Cost.** None expected, and none was measured.
