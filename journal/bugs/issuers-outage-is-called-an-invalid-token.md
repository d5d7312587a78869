# A sound token was called invalid while its issuer's keys were away

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** The address of the keys answered 503. The client got `InvalidIdentityToken`, and not `IDPCommunicationError`.

**Cause.** Only a failure to fetch the discovery document counted as an outage.

**Fix.** So does a failure to fetch the keys. The library tells that only in its error's text, which the test pins.

**Cost.** None.

**Test.** `TestATokenIsNotCalledInvalidIfItsIssuersKeysAreAway` in `internal/s3api/webidentity` fails without the fix.
