# No run of the checker saw a store at its lasting level

**State:** fixed, in the lab. **Found by:** a planted bug that escaped: collecting a segment that a copy shares.

**Cause.** A new store stays at level 0 for an hour, and no run lasts that long. Until then the leader recounts copies and the collector looks for uncounted ones, which mended the planted bug. A real store spends its life without either.

**Fix.** Before its clients start, the checker sends the leader `RaiseLevel`, the command that the leader commits by itself after that hour. After the finale's rebuild, it fails unless the store still has that level.
`--first-hour` leaves the store at level 0. Two of CI's five runs and one of the soak's four use it.

| option | why not |
| --- | --- |
| A flag of the members for the hour, or `--time-scale` | The hour is an operator's time to take an upgrade back. No setting should be able to cut it short. |
| The object server dates things earlier | The leader counts that hour on its own monotonic clock. |
| Programs built with a shorter hour, as `test/rolling_test.go` has | The checker would no longer run the programs that users get. |
| A stored bucket that has risen | It would not fit another profile, `--versitygw` or a new level. |

This skips the leader's last recount, which finds nothing in a new store. `test/rolling_test.go` has the real rise.

**Test.** That planted bug no longer needs its second edit, which took the collector's guard out. [The runs](../runs/checks-that-can-fail.md#at-level-1) have what else they showed.

**Cost.** One commit at the start of a run.
