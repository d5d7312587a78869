# A gateway whose large segments hang, while small ones are stored, stays ready

**State:** open. **Found by:** a tester, whose proxy never answered one gateway's PUTs of over 100 kB. Agents kept sending that gateway writes, although the other was sound.

**Cause.** The gateway's probe of 16 KiB passes. It takes the silence of large segments for a bucket that has fallen behind, where large probes would only add to the queue.

**A fix that is left to try.** After some checks with no large segment stored, have another gateway store 256 KiB, then try the same, and be unready if only the other succeeds, twice in a row.
It was not built, since it must first be shown not to turn agents away from a busy gateway at a slow bucket. [The catalog's leader](throttled-leader-keeps-the-leadership.md) makes such a comparison.

**Test.** `TestAGatewayWhoseLargeSegmentsAloneHangHasLostTheBucket`, which is expected to fail.
