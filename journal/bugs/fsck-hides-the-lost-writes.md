# After salvage nothing named the lost writes' bytes, and `fsck --repair --skip-rebuild` did nothing in silence

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** `fsck` counted the bytes as writes in flight until after the sweep had deleted them. With both flags it repaired nothing, and exited with 0.

**Cause.** It waited ten minutes where the sweep waits one. And it repairs only what its trial rebuild has found.

**Fix.** Salvage itself lists the bytes that nothing names, before the loss is accepted. `fsck` waits as long as the sweep, and refuses that pair of flags.

**Test.** `TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt` in `test`, and `TestFsckRefusesToRepairWithoutLooking` in `cmd/mayfly`, which fail without the fix.

**Cost.** Salvage lists the whole bucket.
