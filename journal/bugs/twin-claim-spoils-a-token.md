# A claim such as `"Exp": "senior"` gets a token refused

**State:** open. **Found by:** a tester of [an earlier fix](claim-in-another-case.md), who did not write it.

**How it shows.** A valid token gets no key if it has a claim that differs from a standard one only in case, and is of another type.

**Cause.** The OpenID library decodes the claims too, without regard to case, and fails.

**What is left to try.** To verify the signature with the library's key set alone. Mayfly must then check the issuer's algorithms itself.

**Test.** `TestAClaimInAnotherCaseMayHaveAnyType` in `internal/s3api/webidentity` is expected to fail.
