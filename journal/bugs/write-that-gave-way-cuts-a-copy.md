# A copy in parts could be cut short after its client's PUT had given way

**State:** fixed. **Found by:** a tester of copies, who did not write the code, by reading. It was not shown on the real programs.

**How it would show.** Two clients write a new key at once, and the earlier PUT gives way to the later and longer one. Its client then copies the key in ranges, by the size that it wrote and without an ETag. The copy has only the start of the other's object, and gets 200.

**Cause.** [Such a copy is refused](copy-in-parts-joins-versions.md) unless its source is the only version that its key ever had. A PUT that gives way is acknowledged and never stored, so the winner still counted as that.

**Fix.** Giving way clears the winner's `First` (`catalog/dates.go`). Its stamp and date stay, so no condition is affected.

**Test.** `TestAVersionThatAWriteGaveWayToIsNotItsKeysFirst` in `internal/store`, which fails without the fix.

**Cost.** One more record in that entry.
