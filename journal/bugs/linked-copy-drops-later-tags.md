# A copy from under an immutable prefix dropped its source's tags

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** An object was read through Mayfly, and then tagged directly. Its copies got 200, and no tags.

**Cause.** The copy went by the count of tags in the remembered HEAD. The operator promises nothing about tags.

**Fix.** A copy that takes tags always asks the bucket. Always fetching the tags would need a right that public buckets withhold.

**Cost.** One HEAD. In an outage of the bucket such a copy gets 503, unless it replaces the tags.

**Test.** `TestACopyHasTagsThatItsImmutableSourceGotSinceItWasRead` in `internal/s3api` fails without the fix.
