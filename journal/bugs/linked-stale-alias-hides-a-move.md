# A name that a link had once used, and that had followed the data, hid its move

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault. A link had used a service's name, and later the server's own address. The bucket was copied, the name was pointed at the copy, and one gateway was restarted with the copy's address.
A PUT and a DELETE through another gateway were acknowledged, and stayed behind.

**Cause.** A new address [joined all that were served](linked-endpoints-differ-in-a-rollout.md) if any one of them showed its mark, and none was ever taken off that list.

**Fix.** It keeps only those that show the mark, and the others are left (`addAddress` in `linked/address.go`). An address that comes back takes nobody's place, and is refused if one that is served answers without its mark.

**Test.** `TestAnAddressThatNowLeadsToTheCopyHidesNoMove` in `internal/s3api`, which fails without the fix.

**Cost.** A gateway whose address did not answer in such a comparison gives 503 until its own has succeeded, which it tries at once. A gateway with a new address waits for all the others, for up to 4.5 s each time it asks.
