# A restart of the gateways ended every pin

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 16 MiB were pinned for six hours, and the gateways were killed in turn. Nothing was pinned afterwards. This costs time, never an answer.

**Cause.** Pins lived only in the memory of their shard's owner.

**Fix.** An owner saves its pins in the catalog when they change, at no more than 50 kB/s, and the next owner reads them with its claim. An owner that outlives a rebuild of the catalog saves them again.

The owner also keeps a copy under `pins/` in the bucket, which the next one reads if the catalog has no record (`directory/pincopy.go`). An entry in the log would have needed a new format, for a hint.

**Two gaps in that,** found by a tester of this fix. If the last pin ended in an outage of the bucket, and the owner then restarted, nobody replaced the copy, and any later loss of the catalog brought the pin back.
Each new owner now lists the copies, and replaces any that it finds. That also mends a copy whose pins an owner of 505ead59 has ended, which a mark in the catalog's record, as was first tried, could not.
And one slow listing at a rebuild ended all of a shard's pins. The owner now asks until it is answered, and takes up those that nobody has changed meanwhile. If it gives the shard up first, its record says that the copy is unread, and names the stripes that have changed, so the next owner goes on from there. 505ead59 ignores those entries, which pin nothing.
`pincopy_test.go` shows all four cases, and each fails without its fix.

**Bounds.** The copy is behind while the bucket is away, or while a gateway of 505ead59 owns the shard. If the catalog and the owner are lost just then, earlier pins return until they run out. A shard saves
8,192 stripes at most, and a pin made in the seconds before its owner crashes or stops may not have been saved. That a pinned linked object can be loaded again after every gateway has restarted was not tried.

**Test.** `TestAPinOutlastsItsShardsOwner` in `internal/fleet/directory` and `TestAPinOutlastsTheLossOfTheCatalogWithItsOwner` fail without the fix.

**Cost.** One more key in etcd for each shard, of up to 330 kB, and one more write at each change of owner. Each save of pins also takes a PUT, a listing and a delete, and a change of owner one listing.
