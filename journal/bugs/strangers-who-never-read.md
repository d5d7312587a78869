# Strangers who never read their errors shut a gateway

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 16,600 connections with no key sent requests and read nothing. Users got no answer, while `/readyz` said 200.

**Cause.** A connection made room only once its error had been written.

**Fix.** A stranger is dismissed before its error is sent.

**Test.** `TestAStrangerIsDismissedBeforeItsErrorIsWritten` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
