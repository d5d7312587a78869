# A token's claim `Sub` passed for its subject

**State:** fixed. **Found by:** a tester of shared stores, who did not write the code.

**How it showed.** An issuer signed a token with `"sub": "marketing:run"` and its holder's own `"Sub": "genomics:run"`. It got the role for `genomics:*`. `EXP`, `NBF`, `Aud` and `Iss` did the like.

**Cause.** The OpenID library fills its fields with `encoding/json`, which ignores case and keeps the last of two members.

**Fix.** The library checks only the signature. `webidentity/claims.go` reads the signed claims by their exact names, refuses a repeated one, and judges them. Refusing every token with such a twin would have shut out honest ones.

**Elsewhere.** Every other decoder in `internal` and `cmd` was looked at. Policies, the users, links and config files, and quotas are read by the strict JSON library. ACLs and clients' other documents go through `strictxml`.
`encoding/json` still reads an issuer's discovery document, whose author can sign any token anyway, and the operator's `warm` and `evict`, which come after the password.

**Cost.** None.

**Test.** `TestOnlyAClaimOfTheExactNameCounts` in `internal/s3api/webidentity` fails without the fix.
