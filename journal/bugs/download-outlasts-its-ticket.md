# A very slow download through an agent broke if its gateway failed

**State:** fixed. **Found by:** the journal.

**How it showed.** A ticket lasts 15 minutes, and 10 s more for each MB, up to 6 hours. A download that took longer went on, but if its gateway then failed, its connection was closed short of its length.

**Cause.** No gateway serves a ticket that has ended, and the agent has no other right to those bytes.

**Fix.** The agent's renewals, every 8 s, now ask for the ticket to be prolonged, and it goes on with the new one. A gateway prolongs a ticket that is still good, and whose rights still hold, to 15 minutes from then.
A bound of 7 days after the GET is sealed into it. An agent gives a download up once its client has taken nothing for 5 minutes, so it prolongs only those that move.

**Test.** `TestASlowDownloadCanBeResumedAfterItsTicketsTime` in `internal/s3api`, and `TestADownloadGoesOnWithTheTicketThatItHadProlonged` in `internal/agent`. Both fail without the fix.

**Cost.** One header; older agents do not send it, and keep the old limit. A holder can now keep the bytes of one GET readable and uncollected for 7 days, where it was 6 hours. A direct client that reads slowly
could always hold them for longer. Revoking or narrowing the key still ends the ticket at once.
