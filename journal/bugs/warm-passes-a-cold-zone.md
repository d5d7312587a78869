# `warm` reported 100 % while another zone held nothing

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** One of two zones could not reach Lambda. `warm` exited with 0. `stat`, and the last check of `evict`, were as blind.

**Cause.** Pins and evictions went to every zone, but the directory's `Stat` asked only the gateway's own.

**Fix.** All three commands use `StatZones`. An action is done only once it is done in each zone, and a failure names the zone. A stripe counts as it is in the zone that has least of it, and the result says what each zone lacks. `doctor` still asks its own zone, since it reads from those very instances.

**Test.** `TestAnActionFailsUnlessItIsDoneInEveryZone` in `internal/admin/residency`. The tester's case on the real programs now holds.

**Cost.** One call for each stripe and zone. `stat` now fails while a zone does not answer, and shows less if a zone has stopped loading what nobody reads there.
