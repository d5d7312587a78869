# CI skipped the upgrades from real programs, and the tests on full cores

**State:** fixed for the upgrade from the last release. CI still leaves out the full cores, as [the known issues](../../docs/known-issues.md#what-the-tests-miss) say. **Found by:** a review of 505ead59, by somebody who did not write it.

**Cause.** Both kinds of test ran only when given a flag, and no target gave it.

**Fix.** `make released` builds 505ead59 from the history, and CI upgrades from it. `make upgrades` does so for formats 1 to 6, and `make full-cores` runs the others.
Those were in CI for a while, and were taken out since [they fail](full-cores-stall-requests.md).

**Test.** `test/released_test.go`. **Cost.** CI builds one more program.
