# One instance's inventory swelled the directory without bound

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An instance that claimed a huge capacity and a million chunks had them all entered in its shard's directory.

**Cause.** Its capacity and its inventory were believed, and the directory's limit applied only to placements.

**Fix.** A capacity is believed up to that of the platform's largest function. An inventory, and the list of drops that comes of it, is cut to one
chunk for each block of that. No inventory adds a stripe to a full directory.

**Test.** `TestAnInventoryCannotSwellTheDirectory` in `internal/fleet/pool`, which fails without the fix.

**Cost.** None expected, and none was measured.
