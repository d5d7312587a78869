# A restart of the gateways ended every pin

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 16 MiB were pinned for six hours, and the gateways were killed in turn. Nothing was pinned afterwards. This costs time, never an answer.

**Cause.** Pins lived only in the memory of their shard's owner.

**Fix.** An owner saves its pins in the catalog when they change, at no more than 50 kB/s, and the next owner reads them with its claim. An owner that outlives a rebuild of the catalog saves them again.

The owner also keeps a copy under `pins/` in the bucket, which the next one reads if the catalog has no record (`directory/pincopy.go`). An entry in the log would have needed a new format, for a hint.

**Two gaps in that,** found by a tester of this fix. If the last pin ended in an outage of the bucket, and the owner then restarted, nobody replaced the copy, and any later loss of the catalog brought the pin back.
The catalog's record now has an empty pin then, which makes the next owner write a copy. A listing by each new owner would have cost every store without pins.
And one slow listing at a rebuild ended all of a shard's pins. The owner now asks until it is answered, and takes up those that nobody has changed meanwhile. `pincopy_test.go` shows both.

**Bounds.** An owner that gives up its shard before it has read the copy loses those pins. The copy is behind while the bucket is away. After an owner of 505ead59 has changed the pins, it is behind until a newer owner has any. If the catalog and the owner are lost just then, earlier pins return until they run out. A shard saves
8,192 stripes at most, and a pin made in the seconds before its owner crashes or stops may not have been saved. That a pinned linked object can be loaded again after every gateway has restarted was not tried.

**Test.** `TestAPinOutlastsItsShardsOwner` in `internal/fleet/directory` and `TestAPinOutlastsTheLossOfTheCatalogWithItsOwner` fail without the fix.

**Cost.** One more key in etcd for each shard, of up to 330 kB, and one more write at each change of owner. Each save of pins also takes a PUT, a listing and a delete, and a rebuild one listing for each shard.
