# Status found no problem while a silent gateway kept garbage in the bucket

**State:** fixed. **Found by:** review of 45033b0.

**How it showed.** A gateway was paused, and an object deleted. Two minutes later its segments were still there, and `mayfly status` said "no problem found". After the loss of all instances it also printed "1333 of 0 stripes below full redundancy".

**Cause.** Garbage that a silent gateway may be reading is spared for six hours, and such a pass counts as a success. Status asks only the gateways in the roster, which that one had left.
The two counts of stripes are of different sets: one with too few chunks to be read is degraded, but not in memory.

**Fix.** The collector says which gateways it waits for, with their entries in the bucket, as the problem `garbage-awaits-gateway`. The wait stays, since a paused gateway's downloads must be able to finish. The two counts are printed side by side.

**Test.** `TestAReadIsSparedWhileItsGatewayIsSilentThoughTheCollectorNeverKnewIt` in `internal/metadata/gc`, and `TestStatusDoesNotGiveLostStripesAsAShareOfTheReadableOnes` in `cmd/mayfly`.

**Cost.** One GET for each silent gateway in each pass.
