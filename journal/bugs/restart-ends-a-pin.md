# A restart of the gateways ended every pin

**State:** open, if the catalog is lost too. The rest is fixed. **Found by:** review of ced245f.

**How it showed.** 16 MiB were pinned for six hours, and the gateways were killed in turn. Nothing was pinned afterwards. This costs time, never an answer.

**Cause.** Pins lived only in the memory of their shard's owner.

**Fix.** An owner saves its pins in the catalog when they change, at no more than 50 kB/s, and the next owner reads them with its claim. An owner that outlives a rebuild of the catalog saves them again.

**What is left.** Pins are not in the bucket, so they end if the catalog is rebuilt while their owner is down. To keep them there would need a new kind of entry in the log, for a hint. A shard saves
8,192 stripes at most, and a pin made in the seconds before its owner crashes or stops may not have been saved. That a pinned linked object can be loaded again after every gateway has restarted was not tried.

**Test.** `TestAPinOutlastsItsShardsOwner` in `internal/fleet/directory` fails without the fix. `TestAPinOutlastsTheLossOfTheCatalogWithItsOwner` is expected to fail.

**Cost.** One more key in etcd for each shard, of up to 330 kB, and one more write at each change of owner.

**What a user can do.** Run `mayfly warm --pin` again after a restart of all nodes.
