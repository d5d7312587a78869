# A write was acknowledged beyond a gap in the log, and no rebuild applied it

**State:** fixed. **Found by:** a tester, attacking [the fix for a leader that is led to a copy](gateway-led-to-a-copy.md).

**How it showed.** A proxy switched the members to a copy of the bucket while 24 clients wrote. After a restart of all nodes, up to 14 acknowledged keys gave 404, and nothing was reported.

**Cause.** Up to twelve entries are on their way together. One went to the copy, and the next still reached the true bucket. A gateway looked only for its own entry, and the rebuild took the gap for the log's end.

**Fix.** Before it acknowledges a write, a gateway also finds every entry from the last that it found before up to its own, or a checkpoint in their place (`commitlog/unbroken.go`). It reads them if they are few, and lists them otherwise.
At first a new or idle gateway went back only 900 entries. A tester let refused writes add more than that to a bucket that had been put back, and a restarted gateway then collected the restored bytes. Now it goes back to the checkpoint.
That search at first ended with its write, so while listings took 2 s a new gateway failed every write. It now runs on (`TestSlowListingsFailOnlyAGatewaysFirstWrite`).

**Test.** `TestNoCommitIsAcknowledgedBeyondAGapUntilThatIsRepaired` and `TestAGatewayThatHasFoundNoEntryYetFindsAGapOfAnyAge` in `internal/metadata/commitlog` and `TestNoCommitIsAcknowledgedBeyondAnEntryThatWentToACopy` in `internal/metadata/identity`, which fail without the fix.
The tester's case lost keys in 5 of 7 runs, and now in none of 7.

**Cost.** A commit waits for the slowest of at least two reads, where it had one, and a gateway that writes reads nearly every entry. Its first write lists the log.
With the profile `aws` on a busy machine, in two runs each, a tiny PUT's median went from 140 to 150 ms, and among 16 writers from 155 to 165 ms.
The load on `log/` grows with the number of gateways. In one run with eight, and 48 writers of 3 kB, there were four times the GETs, and 13 % fewer writes. With the bucket at a tenth of its rate limit there were a third fewer, at a fiftieth two thirds fewer, and at a two-hundredth four fifths.
If a gateway finds that an entry is lost together with its copy, its writes [get 503](../test-changes.md#the-checker-demanded-writes-beyond-a-gap-in-the-log) until the repair, which takes about 10 s on a small store.
