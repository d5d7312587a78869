# A ticket still read a linked object after its user had been taken out of the link

**State:** fixed. **Found by:** a tester.

**How it showed.** The user was taken out of the links file, and the gateway restarted. GET gave 403, and the old ticket gave the whole object.

**Cause.** A ticket was checked against the users file and a guest's ACL, and not against the link.

**Fix.** Each use of a ticket for a linked object needs a link that admits its user. A gateway without that link answers 503.
A tester showed that such a ticket worked again once the name was linked to another server that admitted its user. It now gets 503 there (`TestATicketIsNotHonouredByALinkOfTheSameNameToAnotherServer`).

**Test.** `TestATicketEndsWithItsUsersPlaceInTheLink` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, and none was measured.
