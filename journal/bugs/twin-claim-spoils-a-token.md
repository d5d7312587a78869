# A claim such as `"Exp": "senior"` got a token refused

**State:** fixed. **Found by:** a tester of [an earlier fix](claim-in-another-case.md), who did not write it.

**How it showed.** A valid token got no key if it had a claim that differs from a standard one only in case, and is of another type.

**Cause.** The OpenID library's verifier decoded the claims too, without regard to case, and failed.

**Fix.** Only the library's key set is used, for the signature. Mayfly itself requires one of the issuer's algorithms.

**Test.** `TestAClaimInAnotherCaseMayHaveAnyType` in `internal/s3api/webidentity` fails without the fix.

**Cost.** None.
