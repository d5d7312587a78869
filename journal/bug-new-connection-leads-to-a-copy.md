# A running gateway whose bucket's name came to lead to a copy acknowledged writes for up to 10 s

**State:** fixed, but for [what is left](bug-gateway-led-to-a-copy.md). **Found by:** review of the fixes.

**How it showed.** The gateway's new connections went to the copy. The segments of those writes were there only, so nobody else could read them.

**Cause.** A copy has the store's id, so [the guard](bug-bucket-changes-under-running-nodes.md) passes it. Only [the proof](bug-copy-of-the-bucket.md) tells, and that runs every 10 s.

**Fix.** A write notes which of its segments went over a connection that has not been proved (`backing/doubts.go`). Before it commits, it asks the leader to find one segment from each such connection. If one is missing, the write gets 503. If all are there, those connections are proved for life. The segment is its own token, so nothing more is written.

**Test.** `TestNoSegmentCountsOverANewConnectionToACopy` and `TestAConnectionIsInDoubtUntilASegmentThatOnlyItCarriedIsSeen` in `internal/metadata/identity`. The first fails if the doubts are not noted.

**Cost.** A write that uses a new connection waits for one call to the leader and a HEAD there, for at most 1.5 s. So does the first write after 15 idle seconds. The question to a member has a new field. Not measured.
