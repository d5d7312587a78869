# Three or four dead hosts of 14 can send reads to the bucket

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** The later parts of an upload have only two chunks of parity. Stripes that were written while there were fewer hosts are not spread over new ones.

**Cause.** `Config.columns` halves the parity of a narrow stripe, and `Hosts.Spread` moves only the emptiest instances.

**A way to a fix.** Keep four chunks of parity on hosts, and let recovery move a chunk off a host that has too many of its stripe. The test shows the first of the two ways.

**Expected to fail:** `TestEveryStripeOutlastsFourOfFourteenHosts`.
