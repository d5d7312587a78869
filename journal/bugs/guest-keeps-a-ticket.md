# A guest who was taken out of an object's ACL could still read it with a ticket

**State:** fixed. **Found by:** review.

**How it showed.** Bob read an object by a grant, and asked for a ticket. Its owner made the object private. Bob's GETs were refused, but the ticket gave him the same bytes again for as long as it lasted.

**Cause.** A ticket was judged by the users file alone.

**Fix.** A ticket says whether it rests on an ACL. Each use or renewal of such a one looks the key up, and is refused if it still holds that content and no longer lets that user read.
A version that has been replaced or deleted has no ACL, so its ticket is good, as any download outlives its key. That [revived a ticket which had ended](guest-ticket-revived.md).

**Test.** `TestAGuestsTicketEndsWithItsGrant` in `internal/s3api`, which fails without the fix.

**Cost.** A guest's download through an agent reads the catalog once for each block and renewal, and so needs a majority throughout. Owners' downloads do not. Not measured.
