# A condition by date matched a later version

**State:** fixed. [One rule for dates](../one-rule-for-dates.md) has since replaced the fix below. **Found by:** review of ced245f.

**How it showed.** A key was written twice within a second, or first through a gateway whose clock was fast. A delete with the first version's date took the second, and a download that was
resumed with `If-Unmodified-Since` mixed the two.

**Cause.** Two versions can share a second, and only `If-Modified-Since` and `If-Range` allowed for that.

**Fix.** No condition by date accepts a version for a second that it shares. The holders of the two versions send the same bytes, so the later one can go on only with another date:

- A version that would be marked at millisecond 999 is dated one millisecond later, in the next second. That is not done twice in a row from an earlier second, so a busy key's date is at most one second ahead.
- A version that is marked all the same is moved on by that millisecond once a condition has been refused for it (`Redate`), and its second has begun. Its holder gets 412, reads the date again, and goes on.

Commands of older formats are judged as they were.

**Test.** `TestAConditionByDateTakesNoLaterVersionAndLetsItsHolderGoOn` in `internal/store`, and `TestADownloadThatIsResumedByDateDoesNotMixVersions` in `internal/s3api`, which fail without the fix.

**Cost.** `Last-Modified` can be one second ahead of the clock. After three or more writes in a second, the current version's holder gets a 412, and that version's date changes once. Format 3.
