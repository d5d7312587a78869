# Backups that alternated with `--trust-target` never read some segments

**State:** fixed. **Found by:** a tester, who spoilt one segment of a backup of 1,100, and alternated quick runs with ordinary ones. All exited with 0, and the segment stayed rotten.

**Cause.** A run's share of the older segments went by its number. Runs that read nothing, or failed, used up their turns, and with two turns they took every second one for good.

**Fix.** A run's record has its turn, whether it reads, and which backup was finished when it began. The next run moves the turn on only if that run read, and a later backup has been finished since.
Release 62376a93 ignores the new field, and after one of its runs the turn goes on from that run's number. Skipping run numbers would have stored nothing new, but only an obscure rule can then tell whether a run has finished.

**Cost.** One more listing for each run.

**Test.** `TestRunsThatReadNothingOrDoNotFinishUseUpNoTurn`.
