# A member deleted the record of a salvage that succeeded

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** A salvage ran beside a catalog that served, just as a member looked at the restores. The next backup took the store for unsalvaged, and erased the last copy of what it had lost.

**Cause.** Members delete the records of salvages that are called off. They took that for certain if their catalog served after the record was listed. But an idle catalog has not applied the salvage's claim.

**Fix.** A record goes only once the head has passed its claim. Members ask that at each of their looks, and no longer only at the first.

**Options.** The empty manifest would show it too, but truncation deletes that.

**Cost.** None.

**Test.** `TestASalvageVoidsNotesOnlyOnceItIsPublished` in `internal/metadata/lineage`.
