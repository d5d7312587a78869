# A very slow download through an agent breaks if its gateway fails

**State:** open. **Found by:** the journal.

**How it showed.** A ticket lasts 15 minutes, and 10 s more for each MB, up to 6 hours. A download that takes longer goes on, but if its gateway then fails, its connection is closed short of
its length. It never gets wrong bytes.

**Cause.** No gateway serves a ticket that has ended, and the agent has no other right to those bytes.

**What was tried.** Three ways were weighed, and each breaks another promise. Prolonging a ticket at each renewal, as earlier versions did, lets its holder keep a deleted object readable and
uncollected for ever, where security.md promises a fixed time. Sending the client's GET again fails once its signature is 15 minutes old. Asking with the agent's own key would lend its
rights, and an ETag does not name a version. So the fixed time stays.

**Test.** `TestASlowDownloadCanBeResumedAfterItsTicketsTime` in `internal/s3api` is expected to fail.

**What a user can do.** A client that reads at under 100 kB/s, or holds a download open while it works, should read in ranges with `If-Match`, or resume that way, as the SDKs' download managers do.
