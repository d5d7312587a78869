# Slow readers of an object of many parts take a gateway or an agent past its memory limit

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 1,000 stalled readers of an object of 10,000 parts took a gateway to 2.7 GB. With 5,000 parts they took an agent to three times its limit.

**Cause.** Each reader kept its own decoded record, or its own ticket, which names every blob. Nothing counted either.

**Fix.** On a gateway, the readers of one content share its lists of blobs and parts, and so do those of its copies (`store/layouts.go`). Readers of different objects
still keep 2 MB for each 50 GB object that is being read.

On an agent, tickets of over 16 KiB share a sixteenth of its memory. At first a download that found no room went without a ticket.

**Test.** `TestReadersOfAnObjectOfManyPartsShareItsRecord` in `internal/store`, which fails without the fix, and `TestADownloadKeepsNoTicketForWhichThereIsNoRoom` in `internal/agent`.

**Cost.** A download without a ticket did not outlive its gateway, which was [mended later](large-download-has-no-ticket.md).
