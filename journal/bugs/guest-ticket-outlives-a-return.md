# A guest's ticket outlived its object's return as a private one, and ended with a wider ACL

**State:** fixed. **Found by:** [an earlier fix](guest-ticket-revived.md) admitted both, and a tester of agents showed the second.

**How it showed.** An owner moved a shared object away, and back as a private one. The guest's ticket went on giving the bytes of that live, private object, for up to 7 days.
And if the owner granted more and then overwrote the key, the guest's download broke off.

**Cause.** The catalog noted that an ACL's text had changed. What matters is whether a key and content may have lost a reader.

**Fix.** It notes just that: an ACL that drops a reader (`object.KeepsReaders`), and each copy that brings content to a key, since the key may have had it before.
A staged copy is noted when it is settled, and until then the key's present ACL decides. At first it was noted at once, which kept copies from being staged, and the test of trips showed that.
The note was first dated by the staging, to spare guests who had been shown the new ACL. A ticket that was renewed before the resolution then missed it, and worked again once the private object was deleted.
A tester of this fix found that a return with the same grants then ended a download. Both ended when the note came to [name the readers that are left](another-guests-loss-ends-a-download.md), and so could be dated by its own entry.
To note deletions in place of copies would cost a read in every write. To judge only by the present ACL lets the ticket revive at the next delete.

**Test.** `TestAGuestsTicketDoesNotEndAndReviveWithALaterObjectOfTheSameContent` and `TestAGuestsTicketStaysEndedOnceItsVersionIsGone` in `internal/s3api`, which fail without the fix.
`TestAGuestsTicketThatIsRenewedAsItsObjectReturnsStaysEnded` in `internal/s3api` fails if the note is dated by the staging.

**Cost.** Each copy reads and writes one more record, of up to about 400 bytes by its layout. The table's size and layout are as before, but copies now count towards the half a million changes that it remembers. No time was measured.
During an upgrade, a gateway of 505ead59 ends a guest's download that began within 0.1 s of a copy, if the key is replaced before the next renewal.
