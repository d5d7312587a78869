# Writes that stall with no fault

In runs of `mayfly check`, writes took 1 to 1.6 s for a few seconds, with no fault. Timers in the appender put all of that time into the entries' PUTs, and none into judging or publishing.
The search also found [a sleep in the appender's loop](bugs/one-slowdown-stalls-the-appender.md), which was not the cause.
