# If the bucket's GETs are 1.5 s late, half of 400 cold readers get SlowDown

**State:** open, as in 505ead59. No answer is wrong. **Found by:** a tester of reads and agents, who did not write the code.

**How it shows.** One gateway without instances had 400 readers of distinct objects of 20 kB. A proxy delayed each answer of the bucket, and limited neither rate nor bandwidth.
With a delay of 1 s, all 800 reads succeeded. With 1.5 s, 393 of them got 503 after 28 s.

**Cause,** by reading. `backing/inturn.go` takes each wait of over 1.33 s for a queue at the bucket, and narrows its window to ten GETs. That gives the seven reads a second that were seen. Nothing notices that the waits get no shorter.

**Fix.** None was tried. The window could narrow only for a wait well above the least recent one, or widen again if waits stay as long at its narrowest.

**Test.** None yet.
