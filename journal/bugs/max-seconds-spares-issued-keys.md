# A lower `max_seconds` did not shorten keys that had been issued

**State:** fixed. **Found by:** a tester who did not write the code.

**How it showed.** A key for an hour went on working after its role's limit was cut, though new limits are promised to apply to issued keys.

**Cause.** A token did not say when it was issued.

**Fix.** It does now, and each request and each commit holds it to the role's present limit. The seal's label stays, so gateways of the earlier release accept the token and ignore the field. Tokens that they issued keep their life, of 12 hours at most.

**Cost.** A client that renews by the expiry that it was told gets `ExpiredToken` before then.

**Test.** `TestALowerMaxSecondsShortensKeysThatWereIssued` in `internal/s3api` fails without the fix.
