# A record of leases or pins under a disabled KMS key stopped collection, or the saving of pins

**State:** fixed. No bytes were lost. **Found by:** a tester of the core by reading, and another who showed it on real programs. Neither wrote the code.

**How it showed.** A gateway restarted, and left its record under `leases/`. The bucket's default key was changed, and the earlier one disabled. From then on no deleted bytes were collected.
A shard whose copy under `pins/` had that key never wrote another, so each restart of all nodes lost its pins.

**Cause.** Both readers took the refusal for a passing error, and waited for the record before they went on.

**Fix.** `backing.GetUnlessForgone` takes such a record for empty, if the default key works.

**Cost.** What the record held is given up: the download of a deleted key through a paused agent can break off, and those pins end if all nodes restart before they are next saved. To keep them, their writers would have to notice the new key and store them again, which a gateway that has ended cannot.

**Test.** `TestLeasesUnderADisabledKeyStopNoCollection` in `internal/metadata/gc`, which fails without the fix.
