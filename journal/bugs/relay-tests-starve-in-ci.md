# The agent's tests of relays failed beside the other packages

**State:** fixed. **Found by:** three runs of CI.

**How it showed.** A dozen tests waited 20 s in vain to see one relay, and gateways in the same process were taken for silent. No byte was wrong.

**Cause.** A try needs three downloads of 3 MiB within the 1.5 s for which a home remembers a block's readers. CI ran 32 of the agent's tests at once under the race detector, beside seven other packages.
Starved on purpose, with 32 at once on three cores, 505ead59 fails 13 of these 16 tests and the new code 15. With three at once there, the package passes. Why CI passed at 505ead59 was not measured; the other packages have gained heavy tests.

**Fix.** `make unit` runs that package first and alone, with about two cores for each test. That was not enough: two of the tests still failed on an idle machine, beside the other tests of their own process.
So the six that wait for a relay no longer run in parallel. Their limits, sizes and assertions are the same. One at a time, four of them took 0.30 to 0.80 s with 505ead59, and 0.29 to 0.82 s with the new code, in twelve runs each.

**Later failures of that package.** None was the product's.

| test | cause | change |
| --- | --- | --- |
| `TestAReadOutlivesItsGatewayAndItsKey` | Its two writes took seconds, so the agent took the waiting reader for slow, and asked for the rest in one piece. The test counted blocks. A pause of 4 s shows it every time. | It accepts such an answer from the other gateway too. |
| `TestNothingIsReadAheadBesideACrowd` | A read that gets no byte ends after 25 s, and opening the crowd took longer. A pause of 28 s shows it. | The crowd gets a byte a second. |
| `TestAnAgentSendsBlocksOnlyEncryptedAndOnlyForTheirKey` | It waits for a relay too. | It runs alone. |

The mock of a linked bucket also panicked if its key had never been put. It now answers 404. That panic had hidden another, for want of key locks in the rig, which then failed
`TestASlowGatewayIsLeftToFinishALinkedWrite` every time. I blamed starved cores for that, without trying it.
