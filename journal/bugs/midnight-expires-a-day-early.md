# A version that was dated exactly at midnight expired a day before its header said

**State:** fixed. **Found by:** a tester who read the code, and did not write it.

**How it showed.** In a test that compares the collector with `x-amz-expiration`. A version that is moved on from a day's last second has such a date.

**Cause.** The header rounds a midnight up to the next, and the collector did not.

**Fix.** The collector does too, also for uploads.

**Test.** `TestAVersionExpiresJustWhenItsHeaderSays` in `internal/metadata/gc`, which fails without the fix.

**Cost.** None.
