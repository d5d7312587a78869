# After an upgrade, old agents gave their clients 421, or ignored the upgraded gateways

**State:** fixed then. Since format 7, agents of 662a557 are no longer supported, and the header that they needed is gone. **Found by:** review of ced245f.

**How it showed.** With gateways of ced245f and an agent of 662a557, GETs of a crowded object got 421, which no SDK repeats. While gateways were upgraded one at a time, that agent used only the old ones.

**Cause.** The header by which it recognises a 421 had been dropped. The name that gateways give their cluster had changed, and that agent serves one name at a time.

**Fix.** The header is back. Old and new gateways [no longer serve together](mixed-versions.md), and that agent takes the new name once no gateway of the old one is ready. This version changes neither the name nor any header that an agent of ced245f reads.

**Test.** `TestAReadThatIsTurnedAwaySaysSoAsOlderAgentsExpect` in `internal/s3api`, which fails without the fix. `TestAnUpgradeUnderLoadLosesNothing` in `test` keeps each release's agent running through the upgrade.

**Cost.** One header on a 421.
