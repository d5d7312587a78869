# Putting a removed entry back into the users file revives the expiring keys that it had issued

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** They work again until their own end.

**Cause.** A token names its grantor by a fingerprint of the entry, and nothing records that the entry was once gone.

**A way to a fix.** Store the time at which a fingerprint was last seen to be absent, and refuse tokens that are older. That is a new record. It has not been tried.

**Expected to fail:** `TestAUserWhoIsPutBackRevivesNoExpiringKey`.
