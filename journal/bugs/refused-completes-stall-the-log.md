# Refused Completes of an upload with 10,000 parts held up everybody's writes

**State:** fixed. **Found by:** review.

**How it showed.** 96 clients repeated a Complete with `If-None-Match: *` on a key that existed. Each got 412, and the upload stayed open. Another user's small PUTs took up to 6.2 s, and one got 503.

**Cause.** Only the log judged the condition, and the one appender first read and parsed all the upload's parts: about 70 ms for a request that changed nothing. It is a twin of [many rules](many-rules-stall-the-log.md).

**Fix.** The gateway looks the key up first, as for a PUT. It refuses only if the upload is still open after that look, so an earlier try that has just succeeded is never held against its repeat (`store/multipart.go`).

**Test.** `TestACompleteWhoseConditionFailsStaysOutOfTheLog` in `internal/store`, which fails without the fix. `TestAConditionalCompleteIsNotRefusedForItsOwnEarlierTry` guards the repeat. In the first case the longest PUT takes 0.9 s, and none fails.

**Cost.** One more read of the catalog for a conditional Complete, and two if it is refused.
