# A lifecycle rule with neither Filter nor Prefix expired the whole bucket

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** The rule got 200, and every object was deleted. S3's reference requires one of the two.

**Cause.** The parser refused both together, and took neither for an empty prefix.

**Fix.** It gets MalformedXML. A rule that is already stored stays in force, and is read back with `<Filter/>`, which says what it does. Otherwise no tool that reads the rules and writes them back, such as `mayfly expire`, could change that bucket's again. The same goes for [an empty `And`](empty-and-expires-everything.md).

**Options.** Disabling stored rules would silently end an expiry that its owner has seen at work and may rely on, and gateways of 505ead59 would go on applying it. The changelog tells owners to look.

**Tests.** Cases of `TestLifecycleConfiguration`, and `TestARuleThatWasStoredWithoutAFilterCanBeWrittenBack`, in `internal/s3api`. Both fail without the fix.

**Cost.** None.
