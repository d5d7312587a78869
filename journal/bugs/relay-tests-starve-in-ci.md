# The agent's tests of relays failed beside the other packages

**State:** fixed. **Found by:** two runs of CI.

**How it showed.** A dozen tests waited 20 s in vain to see one relay, and gateways in the same process were taken for silent. No byte was wrong.

**Cause.** An agent gives another 4 to 60 ms. CI ran 32 of the agent's tests at once under the race detector, beside seven other packages.
Starved on purpose, with 32 at once on three cores, 505ead59 fails 13 of these 16 tests and the new code 15. With three at once there, the package passes. Why CI passed at 505ead59 was not measured; the other packages have gained heavy tests.

**Fix.** `make unit` runs that package first and alone, with about two cores for each test. No test has changed.
