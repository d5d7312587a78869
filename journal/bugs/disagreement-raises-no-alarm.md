# Two problems reached neither a log nor a metric

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** `status` reported `gateways-disagree`, but no `mayfly_problem` did, so no alert could. So it was with `gateway-unreachable`.

**Cause.** Both are found by comparing the gateways' reports, which were collected only when somebody asked for the status.

**Fix.** The first gateway collects them every 5 s, and adds those two kinds to its log and metrics. `deploy/alerts.yml` has a rule for them.

**Test.** `TestGatewaysThatDisagreeSetAMetricThoughNobodyAsksForTheStatus` in `test`, which fails without the fix.

**Cost.** One call to each gateway every 5 s.
