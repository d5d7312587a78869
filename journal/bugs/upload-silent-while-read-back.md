# An upload beside a flood shows no progress for over 30 s

**State:** fixed, as far as it was reproduced. **Found by:** a tester, who did not write the code.

**How it showed.** Uploads beside a flood showed no progress for 37 to 94 s, and were not traced. In my two runs of such floods the longest gap was 12 s. In a test in which each turn at the cores takes 0.4 s to come, a write of 10 MB was silent for 64 s.

**Cause.** A slow sender's bytes go to the scratch disk, up to 40 MiB at a time. They are read back a row at a time, and each row waits for the cores. The client sees none of that, but only waits at the gate and the link counted towards its 27 s.

**Fix.** Reading back counts too, and ends in SlowDown when the time is up.

**Cost.** Such a write is now refused, where it might have succeeded late.

**Test.** `TestAWriteThatIsReadBackFromTheDiskOnFullCoresIsAnsweredInTime` in `internal/datapath`.
