# A guest's ticket that had ended with its grant worked again once the key was deleted or replaced

**State:** fixed. **Found by:** a tester's attack on [an earlier fix](guest-keeps-a-ticket.md).

**How it showed.** Bob took a ticket by a grant, and the owner made the object private. The ticket got 403. Then the owner deleted, overwrote or moved the key, and the ticket gave the old bytes
again, and could be prolonged for 7 days. After a move they were the bytes of a live private object.

**Cause.** Only the version said that the grant was gone. To refuse every guest whose version is gone would have broken their downloads at each overwrite.

**Fix.** The catalog keeps the entry at which the ACL of a key and content last changed, by PutObjectAcl or by a copy onto it (`catalog/acls.go`). A ticket carries the entry at which its grant was last seen, and each
renewal moves that on. If there was a change since, the key must still have that content, and its ACL decides. The table has a fixed size, and what it may have forgotten counts as a change.
A ticket also says whether it rests on a grant to a group, and then needs public ACLs to be allowed.

At first the key's ACL decided even without a change. A tester moved an object away, moved it back as a private one, and deleted it: the ticket worked, ended, and worked again. It was then made to go on throughout, which
[was wrong too](guest-ticket-outlives-a-return.md).

**Test.** `TestAGuestsTicketStaysEndedOnceItsVersionIsGone` and `TestATicketOfThePublicStaysEndedOncePublicACLsAreOff` in `internal/s3api`, which fail without the fix, and `TestAGuestsTicketDoesNotEndAndReviveWithALaterObjectOfTheSameContent`, which fails with its first form.
`TestOnlyACommandOfFormatFourNotesAChangedACL` and `TestAForgottenChangeOfAnACLIsNotTakenForNone` in `internal/metadata/catalog`.

**Cost.** Format 4 has one more byte in a Copy and in a change of an ACL, and one more table of up to 7 MB. The catalog does not read ACLs, so it notes any change. A guest's download through an agent therefore
breaks off if the ACL is changed but keeps the guest, and the version then goes, both between two renewals (8 s, unless the agent is paused or cut off). So it does if its version is gone and about half a million other
ACLs change between two renewals. Nothing was measured.
