# A proxy's own 404 passed for an absent key

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** A proxy before S3 had no route for a moment, and answered `404 page not found`. A GET got NoSuchKey. A DELETE got 204, and its object stayed. 505ead59 did the same.

**Cause.** Any 404 was taken for the bucket's. So it also passed for a successful abort, and for proof that a link is not the store's own bucket.

**Fix.** A 404 counts only with an error's code (`linked/send.go`). A HEAD has none, so the GET that follows its 404 must get one too. If that GET finds the object, the HEAD is sent again.
A server other than S3 may never give codes, so there the rule begins once it has said NoSuchKey, which it does when the link opens.

**Elsewhere.** The same tester found two more.

- The store's own bucket took a HEAD's 404 for a missing segment. A stray one during a rebuild put an acknowledged key in doubt, and with `--backing-is-s3` two lost the write. `backing.S3.Head` now asks by a GET of one byte too.
- The Complete of a linked copy onto itself took any refusal of its HEAD for an absent key, and answered NoSuchKey.

**Cost.** One GET for each HEAD of the store's that finds nothing. None for a linked read or delete, which sent that GET already.

**Tests.** `TestAProxysOwn404IsNotTakenForAnAbsentKey` and `TestAProxysOwn404IsNotTakenForAnAbort` in `internal/s3api` fail without the fix.
So do `TestACompleteIsNotToldThatItsKeyIsGoneBecauseAHeadWasRefused` there, and `TestAHeadsBare404DoesNotShowThatAKeyIsMissing` in `internal/backing`.
