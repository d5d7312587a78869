# The admin port did not limit guesses at its password

**State:** fixed. **Found by:** a tester, by reading the code. 300 wrong passwords in a row were all judged, in 0.2 s.

**Fix.** Each address, or IPv6 network, has 30 wrong guesses, and one more every 2 s. Without one left it gets 429 even for the right password, or the status would tell it that it had guessed well.
One limit for all senders would have let any stranger lock the operator out.

**Cost.** A stranger who shares a proxy with the operator can still do that. Somebody with over 4,096 addresses can make the gateway forget the first.

**Test.** `TestAStrangerGetsFewGuessesAtThePasswordAndLocksOutNobodyElse`.
