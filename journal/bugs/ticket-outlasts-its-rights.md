# A ticket, and an issued key, outlasted the rights that they came from

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A key that had lost a bucket still read an object there with an earlier ticket. A key that was issued before its parent was given
`"roles": []` had 12 hours left.

**Cause.** Both carried only a fingerprint of the parent's secret.

**Fix.** Each use of a ticket is held to the users file as it is then, by the same code as a commit. An issued key ends when its parent could no
longer issue it. A guest's ticket [ends with its grant](guest-keeps-a-ticket.md).

**Test.** `TestATicketEndsWithTheRightToRead` and `TestAnIssuedKeyEndsWithTheRightToIssueIt` in `internal/s3api` fail without the fix.

**Cost.** Tickets have one more field, which older gateways ignore. Giving a key its first roles ends the keys that it has issued.
