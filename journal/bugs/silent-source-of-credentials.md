# One unanswered renewal of credentials stopped a gateway for good

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With a container's role, one request for credentials got no answer. Every request to the bucket failed or hung from then on.

**Cause.** All requests share one renewal, which none of them can cancel, and the SDK's client has no limit.

**Fix.** `awsconfig.Load` limits each call to a source of credentials to 10 s. (At first it was 3 s, and a tester showed that a source that takes 3.5 s then never yields any.) The clients of the bucket, of links and of Lambda all use it.

**Test.** `TestOneUnansweredRenewalDoesNotStopTheNext` in `internal/base/awsconfig`, which fails without the fix, and `TestASlowSourceOfCredentialsCanBeUsed`, which fails at 3 s.

**Cost.** A source that always takes over 10 s cannot be used. One unanswered call holds up requests to the bucket for 10 s.
