# A gateway could hang up on a linked Complete whose answer began at once

**State:** fixed. No answer was wrong. **Found by:** the test of [another bug](linked-complete-outlasts-the-handover.md), in 148 of 150 runs. It was not seen over a real network.

**How it showed.** The Complete got 503, and left its key locked.

**Cause.** net/http reads a body once more after its last byte. If the head of the answer had come by then, the gateway had closed that body, and the failed read closed the connection.

**Fix.** The body ends by itself at its length.

**Test.** `TestAKeyIsNotRememberedWhileACompleteFromBeforeItsPrefixIsAtWork` in `internal/linked`, which then passed 300 times.

**Cost.** None expected, not measured.
