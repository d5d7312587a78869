# A gateway that was started just after a salvage became ready, and then answered 503

**State:** fixed. **Found by:** an outside reproduction, which failed once in four runs on a busy machine.

**How it showed.** Members ran on a checkpoint with a damaged part. `salvage --accept-loss` ended without a complaint, a new gateway became ready, and some keys got 503.

**Cause.** The members look for a newer checkpoint once a second. Until then the damaged catalog served, and a gateway that started quickly became ready on it. The lost keys got 503 from that catalog, and then all keys did for the 3 s of the rebuild. Nothing was lost or wrong.
In 16 runs on two or four cores no key got 503, but in one the gateway found the old catalog serving 0.6 s before the members gave it up. With the members' look made four times rarer, as on starved cores, three runs of three failed.

**Fix.** Salvage ends only when no catalog reports the loss any more. With the rarer look, three runs of three then held.

**Cost.** Such a salvage takes about two seconds longer.

**Test.** `TestADamagedPartCostsOnlyItsKeysAndCanBeSalvaged` in `test` demands that a second salvage, just after the first, finds nothing stuck.
