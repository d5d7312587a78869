# Failed TLS handshakes filled a gateway's disk

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 200 handshakes with long protocol names added megabytes to the log.

**Cause.** Each was logged, with what the stranger sent.

**Fix.** One a second is logged, cut to 300 characters.

**Test.** `TestFailedHandshakesAddLittleToTheLog` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
