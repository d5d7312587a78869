# A leader that was refused only `log/` stopped all writes, and kept leading

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A relay answered 403 to one member's PUTs under `log/`. While that member led, every write got 503.

**Cause.** Its trial of the bucket wrote under `probe/`, and any answered write cleared the doubt.

**Fix.** A trial writes under `log/` and `log-copies/`, and tidies up afterwards. Answers are counted for each of the two, so writes that succeed elsewhere do not hide one that is shut. An answer that takes over 2 s does not count, so a leader whose bucket is that slow for it alone hands over too.

**Test.** Three more cases of `TestAFaultOfTheAppenderStallsTheOthersUnderThreeSeconds` in `internal/metadata/commitlog/simulation`, and `TestALeaderWhoseWritesAloneTakeSecondsHandsOver` in `internal/metadata/etcdnode/handover`, which fail without the fix.

**Cost.** A trial takes four requests, where it took two.
