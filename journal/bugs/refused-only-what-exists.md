# A node that was refused only the objects that exist did not stand aside

**State:** fixed. **Found by:** a tester. It came with [the confirmation of writes](gateway-led-to-a-copy.md).

**How it showed.** A proxy answered as S3 does to a role that may list and not read: 404 for an absent key, and 403 for any other. A leader so treated kept leading, and every PUT over 4 KiB got 503.
A gateway stayed ready, and failed half of an agent's writes. One whose reads of the log all got 500 kept coming back.

**Cause.** Both probes asked for a key that does not exist. And any other answer made a failed probe count as merely slow.

**Fix.** For a minute a member's look asks for the segment that it was last refused. A gateway's full probe also reads the first object of the log. If no read of the log is answered in three checks, other answers do not count.

**Test.** `TestALeaderThatIsRefusedOnlyTheSegmentsThatExistFailsItsLook` in `internal/metadata/identity`, and `TestTheBucketIsLostIfNoEntryThatExistsCanBeRead` in `internal/gateway`, which fail without the fix. The tester's three cases hold.

**Cost.** A full probe, which follows only a sign of trouble, has a listing and a GET more.
