# A copy from a linked bucket got 403 after a passing denial, or 405 if its source had just been deleted

**State:** fixed. **Found by:** a tester.

**How it showed.** Under load, and no SDK repeats either status. The 403 needed a source that was absent or empty, and the 405 a versioned bucket of versitygw. After such a denial a PUT was also sent without its condition.

**Cause.** A denied HEAD was [asked again](linked-gateway-shut-out.md) only if the GET that was to explain it succeeded, and never before a change. A refusal of the source's tags was passed on, though it was about a delete marker.

**Fix.** The HEAD is asked again unless that GET is refused in the same way, also before a change. A refusal of the tags counts only if the source is unchanged.

**Test.** `TestAPassingDenialOfAHeadDecidesNothing` and `TestACopyWhoseSourceIsDeletedBeforeItsTagsAreReadGets404` in `internal/s3api`, which fail without the fix.

**Cost.** A few more requests after a refusal.
