# An export of a running store missed an object that was renamed meanwhile

**State:** fixed. **Found by:** a tester, who paused an export, renamed `work-result` to `done-result`, and let the store write a checkpoint. The export had neither name, and exited with 0.

**Cause.** A store deletes the tables that a checkpoint has replaced, so a long scan moves to a later state between two pages. Before renames existed, each key could be judged alone. A rename takes an object from the keys to come to those that have been read.

| option | verdict |
| --- | --- |
| Copy the list of keys to a scratch file first, and begin again if the state moves | It needs about 25 GB of disk for a hundred million keys, by estimate, and a busy store may never let it end. |
| Hold the tables, as a backup does | An export may only read the bucket. |
| Report each key that changed meanwhile | Every upload beside an export would make it fail. |
| Go round the keys until one whole lap is of one state | Chosen: `export/course.go`. |

**Fix.** Keys that were read in an earlier state become due again. A later lap takes only the versions that are newer than the checkpoint under their last reading, and that it has not visited.
The head's own stamp would not do as that limit: a view settles intents privately, which raises it beyond stamps that the store has yet to give. After six laps the export says that it found no one state, and exits with 1.

**Cost.** An export that outlives a checkpoint reads the list of keys a second time, and writes what has changed. That was not timed. A store that replaces its tables during every lap now fails the export's exit status.

**Tests.** `TestAnExportHasAnObjectThatIsRenamedToAKeyThatItHasPassed`, `TestLaterLapsVisitOnlyWhatHasChangedAndFollowAnObjectThatKeepsMoving` and `TestAnExportThatFindsNoOneStateSaysSo`.
