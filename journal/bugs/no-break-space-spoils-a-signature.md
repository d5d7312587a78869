# A PUT whose metadata ended in a no-break space got 403

**State:** fixed. **Found by:** a tester.

**How it showed.** In own and linked buckets, a PUT got SignatureDoesNotMatch if a metadata value began or ended with such a space, and it was signed as Go's SDK signs. An agent that lends its key signs with that SDK.

**Cause.** That SDK trims all of Unicode's spaces from a value before it signs, and sends the value whole. The gateway trimmed only spaces and tabs.

**Fix.** The gateway accepts that spelling too, for `x-amz-meta-*` and `Content-Disposition`, and stores what was sent. It does not for other headers, where it would let a signature pass for another source of a copy, nor for a presigned URL.
A link signs with the same SDK. versitygw accepts that, and S3 was not tried.

**Test.** `TestTextThatEndsInANoBreakSpaceIsStoredAsItWasSent` in `internal/s3api`, which fails without the fix.

**Cost.** Whoever can alter a signed request on its way can add such spaces to the ends of those values, as they could add plain ones within them. A wrong signature is tried in six spellings, and no longer in four.
