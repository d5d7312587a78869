# In the CDK stack, a users file with a slip revoked nothing and reported nothing

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A secret with a stray comma never reached the gateway, and one with `read_only` given twice lost its limit.

**Cause.** `jq` read it first.

**Fix.** `fetch_users` passes the text on, and only puts brackets round a single user. A machine that boots while the secret is broken still cannot
start its gateway.

**Test.** `deploy/aws/test/users.test.js` fails without the fix.

**Cost.** None expected, and none was measured.
