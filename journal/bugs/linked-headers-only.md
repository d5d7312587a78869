# A linked read hung if the bucket sent headers and no body

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The GET had no answer after 30 s.

**Cause.** Each try began the wait anew, and its error did not say that the bucket was unavailable, so the whole fetch was repeated.

**Fix.** A piece is given up when no try has got further for 5 s, and the error is the bucket's. A read that is passed on waits for its first byte before it answers.

**Test.** `TestALinkedReadIsRefusedSoonIfOnlyHeadersCome` in `internal/datapath`, which fails without the fix.

**Cost.** None expected, not measured.
