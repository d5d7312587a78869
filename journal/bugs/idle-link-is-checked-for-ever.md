# An idle Requester Pays or anonymous link was checked every second

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** In 30 idle seconds one gateway sent such links 58 and 30 requests.

**Cause.** Each denial had the link checked again, and their check expects one.

**Fix.** A denial is followed by a read of the check's own key anyway. Only if that fails too is the link checked.

**Cost.** None.

**Test.** `TestAnIdleRequesterPaysLinkSendsNothing` in `internal/linked` fails without the fix.
