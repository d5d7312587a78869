# A restart just after `warm --pin` lost the pins

**State:** fixed. **Found by:** an earlier entry of this journal, and then a tester of the operator's tools, who did not write the code.

**How it showed.** 2,000 objects were pinned, and the gateway got SIGTERM as soon as `warm` had succeeded. Pins were missing afterwards.

**Cause.** A shard saves its pins at most every few seconds. `warm` waited for that only to see a longer pin go.

**Fix.** A shard says which pins no save has taken in yet, and `warm` waits for those in its second pass. A last save at SIGTERM was the other option, and would not cover a crash.

**Test.** `TestAPinCountsAsUnsavedUntilItIsOnTheRecord` in `internal/fleet/directory`, and `TestAnActionFailsUnlessItIsDoneInEveryZone`.

**Cost.** `warm --pin` ends up to 7 s later, which is the longest pause between two saves.
