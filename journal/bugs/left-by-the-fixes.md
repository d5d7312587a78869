# What the fixes after 62376a93 left open, without a test

**State:** open. These came too late for tests that are expected to fail, which they still need. [The known issues](../../docs/known-issues.md#open-and-not-yet-held-by-a-test) describe them.

| bug | found by | cause |
| --- | --- | --- |
| Going back with the members first hides uploads | a tester of the fix: 29 of 30 | Old leaders promise Creates, and new gateways no longer list promised uploads. |
