# Planted bugs escaped the checker

**State:** each escape that was seen is fixed, in the checks. [Three runs in a row](../runs/checks-that-can-fail.md#at-level-1) have not passed. **Found by:** `make planted`, which caught 46 of 49 at 505ead59.

**How it showed.** A rebuild that cancels acknowledged intents and a stale catalog read escaped, and a wrong expiry did so two times in three.

**Cause.** Each needs requests within milliseconds of each other, which racing clients seldom send. Guards of the store's hid some others.

**Fix.** The checker has episodes that aim at those moments. [Checks that can fail](../runs/checks-that-can-fail.md) has each bug, each episode and every run.

**Test.** `make planted`. CI only compiles the bugs. **Cost.** A tour takes about 75 s more.
