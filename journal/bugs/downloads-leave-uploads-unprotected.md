# Beside many downloads, an agent could not repeat an upload whose gateway died

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** With 70 ranges of 8 MiB under way, parts get 503 at a gateway's death. Nothing is lost, and SDKs repeat them.

**Cause.** Downloads could claim all of the table from which uploads borrow (`agent/blocks/borrow.go`).

**Fix.** An upload that finds no room drops downloads' extents, first those that have only been read ahead. Such a download fetches the rest for itself, as when its bytes expire.
A slow client now keeps only the frame that is being written to it, and not its whole extent. Linked downloads cannot fetch again, so they may hold half of the table, and open a spare GET beyond that.

To hold all downloads to half of the table would have cost read-ahead even with no upload.

**Tests.** In `internal/agent/blocks`, `TestDownloadsLeaveUploadsTheirShareOfTheTable`, which fails without the fix, and `TestAnUploadTakesFramesFromSlowDownloadsButNoneThatIsInUse`.

**Cost.** Blocks that are dropped are fetched twice. An upload may wait for their fetch to end. Not measured.
