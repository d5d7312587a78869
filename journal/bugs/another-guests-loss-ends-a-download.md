# A guest's download ends if another guest loses the object just before it is replaced

**State:** open. No byte is wrong. **Found by:** review of [a fix](guest-ticket-outlives-a-return.md).

**How it shows.** Between two renewals of a ticket, which are 8 s apart, the owner takes another reader out of the ACL, and then deletes or overwrites the key. The download through an agent breaks off.

**Cause.** The catalog notes that some reader was lost, and not which. Once the version is gone, the gateway must assume the worst.

**Not tried.** One note for each reader that is lost. Gateways can rely on that only once every leader writes it, so it needs a level.

**Test.** `TestAGuestsTicketOutlastsAnotherGuestsLossAndItsVersion` in `internal/s3api` is expected to fail.
