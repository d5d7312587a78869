# Salvage leaves out some copies and conditional requests that were right

**State:** open. **Found by:** a tester.

**How it showed.** An entry that held an unrelated write was lost, with its copy. After salvage, later moves had not reached their new names. Their bytes were under `salvaged-…`, and each was reported. ced245f carried them out.

**Cause.** This is the price of [no longer carrying out what never happened](bug-salvage-carries-out-what-never-happened.md). A plain copy does not say which version it read, and nothing says which keys a lost entry changed.

**What was tried.** A copy is now applied if the collector has been at work since the loss, and has left its source's bytes. That does not cover a source that is inline or shared, or a store in which nothing was collected. There, a log in which the lost entry replaced the source looks just like one in which it did not. Of the two mistakes, a key that is reported and whose bytes are kept seemed better than a key with bytes that it never had.

**What is left to try.** Let each copy log the stamp of the source that its gateway saw, as a hint. That costs a read, and helps only later logs.

**What a user can do.** Read the `Doubt` lines that say "left out". Repeat each request, from the `Kept` name if its source is gone.

**Test.** `TestSalvageCarriesOutAMoveThatNoLostEntryTouched` in `internal/metadata/commitlog`, which is expected to fail.
