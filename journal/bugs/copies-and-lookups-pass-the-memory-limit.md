# Crowds of copies in parts, of Completes that store copied parts, or of HEADs of an object with thousands of parts take a small gateway past its memory limit

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** A gateway with a limit of 268 MB has reached 480 MB, under 1,000 such requests at once.

**Cause.** The ledger prices every request at 56 KiB. `hashRange` takes a buffer of 256 KiB, `Repay` runs many streams, and each lookup decodes a whole record before it is [shared and charged](readers-of-an-append-pass-the-memory-limit.md). Copies never pass the door of a full gateway. After that fix, HEADs of 4,000 parts still gave 463 MB, and copies 457.

**A way to a fix.** Give each operation its memory in one table, charge it with `Ledger.Hold`, and decode only a few long records at once. The test shows the first of the three ways.

**Expected to fail:** `TestACopiedPartThatIsHashedHoldsNoMoreThanARequestsPrice`.
