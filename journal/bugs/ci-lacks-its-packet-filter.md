# CI failed on a fresh machine, for want of `nft`

**State:** fixed. **Found by:** `.ci/run` at 7e70f080, on a new machine.

**Cause.** `TestAFirewallThatRejectsIsNoClosedPort` skipped itself without nftables, and `test/skips` did not expect that skip. Earlier runs had been on a machine where somebody had installed it.

**Fix.** `make tools` installs nftables and iproute2. Without root the test skips in the words that the other such tests use.

**Test.** That run. **Cost.** Two more packages for the tests.
