# Tokens with a quoted expiry were refused

**State:** fixed. **Found by:** a tester of [an earlier fix](claim-in-another-case.md), who did not write it.

**How it showed.** Signed tokens that the release before accepted got no key: those with `exp` or `nbf` in quotes, or with half a surrogate pair in any claim.

**Cause.** That fix read the claims with a stricter decoder.

**Fix.** Both are accepted again. Names must still be exact, and come once.

**Cost.** None.

**Test.** `TestOnlyAClaimOfTheExactNameCounts` in `internal/s3api/webidentity` has rows that fail without the fix.
