# The admin port does not limit guesses at its password

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** Whoever reaches the port can try passwords as fast as it answers.

**Cause.** `guard` compares each login, and counts nothing.

**A way to a fix.** Limit failed logins for each address, so that a stranger cannot lock the operator out. It has not been tried.

**Expected to fail:** `TestAStrangerGetsFewGuessesAtThePassword`.
