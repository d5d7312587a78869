# Beside many downloads, an agent cannot repeat an upload whose gateway dies

**State:** open. **Found by:** a tester of agents, who did not write the code.

**How it shows.** With 70 ranges of 8 MiB under way, parts get 503 at a gateway's death. Nothing is lost, and SDKs repeat them.

**Cause.** Downloads may claim all of the table from which uploads borrow (`agent/blocks/borrow.go`).

**Not tried.** Downloads could be held to half of the table, which costs read-ahead and the room that secures linked downloads. Or an upload could drop their extents, whose frames come free only once no slow client is being sent them.

**Test.** `TestDownloadsLeaveUploadsTheirShareOfTheTable` in `internal/agent/blocks` is expected to fail.
