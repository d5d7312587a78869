# On versitygw, a Complete with a wrong checksum was accepted

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault. A linked upload that was created without a checksum algorithm, or with another one, was completed with a wrong checksum of the whole, and got 200. Own buckets refused it.

**Cause.** versitygw looks only at a checksum of the algorithm that the upload was created with. It gives the same 200 to its direct clients.

**Fix.** Before a Complete with a checksum, the gateway asks for the upload's algorithm. If the bucket names another, or `null` as versitygw does for none, the Complete gets 400 InvalidRequest, and the parts stay.
A bucket that names nothing is left to judge. So the repeat of a Complete that has succeeded is answered as before, whatever its checksum. It makes no object.

**Test.** `TestALinkedCompleteIsRefusedAChecksumThatItsBucketWouldIgnore` in `internal/s3api`, which fails without the fix.

**Cost.** One more ListParts for such a Complete. A right checksum is refused too if the upload was not created with its algorithm, since versitygw keeps nothing to check it by.
