# A running gateway whose bucket's name came to lead to a copy acknowledged writes for up to 10 s

**State:** fixed. **Found by:** review of the fixes.

**How it showed.** The gateway's new connections went to the copy. The segments of those writes were there only, so nobody else could read them.

**Cause.** A copy has the store's id, so [the guard](bucket-changes-under-running-nodes.md) passes it. Only [the proof](copy-of-the-bucket.md) tells, and that runs every 10 s.

**Fix.** At first, a write asked the leader to find one segment from each connection that had not been proved. That missed a change behind an open connection, so the leader now [finds every segment](gateway-led-to-a-copy.md).

**Test.** `TestNoSegmentCountsOverANewConnectionToACopy` in `internal/metadata/identity`.

**Cost.** See that entry.
