# A guest's download ended if another guest lost the object just before it was replaced

**State:** fixed. **Found by:** review of [a fix](guest-ticket-outlives-a-return.md).

**How it showed.** Between two renewals of a ticket, which are 8 s apart, the owner took another reader out of the ACL, and then deleted or overwrote the key. The download through an agent broke off.

**Cause.** The catalog noted that some reader was lost, and not which. Once the version was gone, the gateway had to assume the worst.

**Fix.** With each note, the catalog names the readers that are left. So one rule holds whether or not the version is gone: the last ACL that the key had with that content decides.
The first idea was to name the readers that are lost. That needs a level, since a name that an earlier leader fails to write would then grant something. This way it can only end a ticket.

**Tests.** `TestAGuestsTicketOutlastsAnotherGuestsLossAndItsVersion`, which fails without the fix, and `TestTheLastACLOfAVersionThatIsGoneDecidesAGuestsTicket`, in `internal/s3api`.

**Cost.** A copy with grants, or an ACL that drops a reader, writes one more record of about 400 bytes for each reader. Not measured.

**Checked** by a tester of the S3 interface, who wrote none of this. A guest who lost the object, got it back, and did not renew before it was deleted still got 403, since a widening was not noted. That was 63 of 1,000 random histories.
Now any change of the ACL renews a note that exists. A staged copy onto itself does so only when it is settled, since writing the note sooner would change which commands of an earlier log could be staged.
`TestAGuestWhoGotAnObjectBackKeepsItsTicketAfterADelete` fails without that.
