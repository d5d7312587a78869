# A 200 with an empty body, or with an error in it, passed for a success

**State:** fixed. **Found by:** a tester who compared the lab's server with S3's reference, and did not write the code, at 505ead59.

**How it showed.** A Complete was answered with a 200 that ended after XML's declaration, and `export` exited with 0 without the object. The PUT of a linked copy was answered with `<Error>` inside a 200, and was acknowledged with no key. One empty answer to a listing made `fsck` call a sound object lost.

**Cause.** Each client judged answers by itself. The SDK finds an error inside a 200 for most calls, but takes an empty body for a result without fields. `linked` looked only at Completes. By reading, an empty 200 also passed for a stored entry of the log, an empty object, a size of 0 and a finished delete.

**Fix.** Package `s3answer` knows what each kind of success shows, and turns an answer without that into the failure that it is. The bucket's transport and `linked` both call it, below their retries, so such a write has an unknown fate like any other 500. A page of a listing must also say whether it is the last.

**Options.** Checks of the SDK's results at each call would have missed the next caller. A first version parsed the document as XML, but S3 puts keys with control characters before a Complete's ETag. The names of root elements are not compared, since a server that spelt one differently would be refused for good.

**Tests.** `TestA200WithoutItsProofLeavesTheFateUnknown` in `internal/backing`, `TestA200WithoutItsProofIsNoSuccess` in `internal/linked` and `TestACompleteThatEndsWithoutADocumentIsSentAgain` in `internal/export`, which all fail without the fix.

**Cost.** No request. A look at a header, or at the first 512 bytes of a document; not measured. A server that stores an object without giving an ETag, or answers a DELETE with 200, is no longer believed.
