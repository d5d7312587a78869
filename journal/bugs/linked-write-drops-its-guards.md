# A linked write dropped its condition or its short signature if the server objected

**State:** fixed. **Found by:** review of 45033b0.

**How it showed.** A mock bucket that objected saw a PUT, a DELETE and a Complete come again without their guard, and each was acknowledged. Such a request can land after a later change. There were five ways:

| the bucket | the gateway sent the change |
| --- | --- |
| answered 501 to the condition | with none |
| answered 412 twice while a HEAD showed the same | with none |
| denied the HEAD before the change | with none |
| showed no object to a client's `If-Match: *` | with that alone, which any later version meets |
| called the signature too old twice | with one that lasts 15 minutes |

**Cause.** Each was a way round a habit of a server other than S3, or of a proxy.

**Fix.** The change fails: with the bucket's 501 or 403, with SlowDown after five lost races, with 404, or with 503 after a second signature has been refused. [Other servers are no longer written to](../links-only-on-s3.md).

In the same code, a Complete that got 409 was sent again, although AWS documents that its upload must then be begun anew. Its client now gets the 409.

**Test.** Those in `internal/s3api/linked_objection_test.go`. All but `TestALinkedChangeWhoseSignatureEndedOnItsWayIsSignedAnew` failed before.
