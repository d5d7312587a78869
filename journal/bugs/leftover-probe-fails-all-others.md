# A probe that is left in the bucket fails all later ones

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** A probe of a segment's size was answered late, so it was never deleted. From then on `status` said that writes were refused while they succeeded.
A gateway that alone had lost the bucket stayed ready, since its peer's probe failed too, and 3 of 8 large PUTs got 503.

**Cause.** All probes share a key in a segments' folder. It was written like a segment, only if absent, and an object of another size passed for a rebuild's plug. The key was deleted only after a success.

**Fix.** That key is written without the condition. A key for each probe would leave garbage that nothing sweeps. It costs nothing.

**Test.** `TestAProbeThatWasLeftBehindFailsNoOther`.
