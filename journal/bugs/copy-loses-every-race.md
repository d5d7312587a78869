# A copy of a busy source got 503

**State:** fixed. **Found by:** a tester of [an earlier fix](copy-of-a-busy-source-is-refused.md), who did not write it.

**How it showed.** One writer replaced a key 2.5 times a second. A third of the copies that named a checksum got 503 within 3 s.

**Cause.** Each try needs its source to stay until its commit, and asks anew whether its client still waits. A request can ask that only a few times.

**Fix.** After two losses a copy writes the bytes that it has read, as one with a new checksum always does. Its source may then be replaced at any time. More tries would have lost as well.

**Cost.** Such a copy moves its bytes.

**Test.** `TestACopyOutlastsASourceThatIsAlwaysBeingReplaced` in `internal/s3api` fails without the fix.
