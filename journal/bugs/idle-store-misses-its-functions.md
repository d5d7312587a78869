# An idle store did not report the problems of its functions

**State:** fixed for functions that are missing or cannot be invoked. A limit for those that crash, are slow or cannot connect. **Found by:** a review of the documents, by somebody who did not write them.

**How it showed.** With no instance running, `mayfly status` listed no problem though the functions did not exist.

**Cause.** A gateway learnt of them only from its calls, and forgot a failure after a minute.

**Fix.** The owner of a shard without instances asks Lambda for a dry run of three functions every 10 s (`link/check.go`). That needs no new right, and runs nothing. It has not been tried on AWS.

**A bug of that fix,** found by its tester: dry runs passed while the quota was used up, and ended the report of the real calls' refusals. A dry run now ends a run of refusals only if the latest was of a dry run (`TestADryRunEndsOnlyTheRefusalsOfDryRuns`).

**What is left.** The other problems show only when a function runs. Two promises meet there: each problem is reported while it lasts, and an idle fleet costs nothing. The store keeps the second.
With `--min-instances` it reports them all, and `mayfly doctor` does at any time.

**Test.** `TestAnIdleStoreReportsFunctionsThatItCouldNotCall` in `test` fails on the programs of 505ead59. `TestAnIdleStoreChecksItsFunctionsWithoutRunningThem` is in `internal/fleet/link`.

**Cost.** 18 requests a minute to Lambda for each idle shard.

**A limit.** An engineer of the commit log, who did not write this, checked the argument, and it now stands in [the limits](../../docs/limits.md).
