# The checker took a slow refusal for a failure

**State:** fixed. **Found by:** a tester of linked buckets, who did not write the code.

**How it showed.** `mayfly check --linked` flagged a conditional Complete that took 13 s, and got 200 with `PreconditionFailed` in its body.

**Cause.** A slow Complete or copy begins its answer before its outcome is known, as on S3. The checker knew a failed condition only by the status 412.

**Fix.** It takes that code in the body for a refusal too, if the request had a condition. The history must then justify the refusal, which it need not do for a failure.

**Test.** `TestARefusalInTheBodyOfASlowAnswerCountsOnlyWithACondition` in `lab/check/traffic` fails without the fix.
