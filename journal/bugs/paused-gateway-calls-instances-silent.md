# A paused gateway took its instances for silent, and a test failed by chance

**State:** fixed. **Found by:** CI, in which `TestStalledReadersGiveUpTheirReadAheadToOthers` failed twice with "instance is silent", on a machine that ran nothing else.

**How it showed.** The failure was in the set-up of the data path's rig, so every test on that rig could meet it. With four copies on three busy cores, 2 runs of 12 failed.

**Cause.** We printed the waker's state whenever it gave an instance up, and saw two things in 29 runs.

1. The timer for 1.5 s of silence fired after 6.2 s, with the socket open and the invocation still running. The whole test process had stood still, and its instances with it, since they live in that process.
   The race detector does that: the test allocates and copies 96 MB while its stripes leave for the instances. That it is this copy is likely, and was not proved. The waker counted the wall's time, against [our own rule](../own-time.md), so a real gateway that is paused gave up its instances too.
2. Once, on starved cores, three invocations in a row ended before the instance had read its hold. That verdict is right, as far as a gateway can know.

Either way the stripe lacked a chunk. The rig then restored it once, within the 500 ms for which the hub remembers a silent instance. A real directory goes on until the stripe is whole.

**Fix.** The waker looks at least every 94 ms, and leaves the lateness of a look out of the instance's silence. The rig restores a stripe until it is whole, and still fails at once on any error but silence or a timeout.
28 runs, seven at a time on three cores, then passed, where 2 of 21 had failed.

**Cost.** An instance that takes over 94 ms to wake costs one more timer for each 94 ms. A starved gateway notices a dead instance later, and its readers go to the bucket meanwhile, as before.

**Test.** `TestAPauseOfTheGatewayIsNotTakenForAnInstancesSilence`.
