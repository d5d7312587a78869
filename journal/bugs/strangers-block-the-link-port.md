# Silent strangers kept instances from reaching a gateway

**State:** fixed. **Found by:** review.

**How it showed.** In a test, 2,048 connections to a gateway's link port that sent nothing made the next instance wait 5 s. Kept up, that would send the reads that need new sockets to the bucket. No key is needed, with or without TLS.

**Cause.** The hub bounded the sockets that had not proved themselves by no longer accepting any.

**Fix.** It always accepts, and closes a socket that is still unproven after 2,048 later ones have come.

**Test.** `TestSilentStrangersMakeRoomForAnInstance` in `internal/fleet/link`, which fails without the fix.

**Cost.** None expected, not measured.
