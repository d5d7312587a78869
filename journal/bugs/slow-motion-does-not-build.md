# The programs of `make peak` and `make crowd` no longer built

**State:** fixed. No release had it. **Found by:** a reading of the changes since 505ead59.

**How it showed.** `make build SLOW=4` ended with `internal/admin/utilisation/meter.go has changed`.

**Cause.** Slow motion edits exact lines of the source. One divides the process's processor time by the factor, and that line had moved to `turns.ProcessorTime`. CI never applied the edits.

**Fix.** The edit follows the line. It now also reaches that function's second caller, which compares processor time with the slowed clock to tell whether the process was stopped.

**Test.** `TestTheEditsFitTheSource` in `lab/bench/slowmotion/overlay` fails without the fix. `make slow-motion`, which CI runs, compiles every program with the edits.

**Cost.** CI compiles the programs once more, at the lowest priority.
