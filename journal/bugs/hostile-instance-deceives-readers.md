# A hostile instance could give a reader wrong bytes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An instance's memory was changed so that its checksums still fitted, and a GET returned the changed bytes. No crash, pause or cut can do that: it takes
hostile code inside a function.

**Cause.** A cell's checksum is a CRC-32C, which anyone can compute.

**Fix.** A gateway accepts a cell from memory, or one rebuilt from parity, only with a tag under a key that is derived from the cluster secret (`stripe/key.go`). New blobs
store the tag in the bucket, before the CRC, so instances still load chunks by themselves and check them without a key. For a blob from before format 4, or from before a change of the
secret, the gateway makes the tags as it reads the bucket, and instances are not asked to load it. So objects that exist are protected too.

The key is stored nowhere, and nothing but memory depends on it. A tag in place of the CRC would have kept the layout, but then a lost key would have made every object
unreadable, and neither instances nor `fsck` could have checked a segment without it.

What is left: an old blob's cells have room for only 32 bits of tag, so one guess in four billion passes. Each wrong guess costs the instance its place. Two secrets in 65,535 have
the same key id: reads of the earlier one's objects then come from the bucket.

**Test.** `TestAReaderIsNotGivenForgedBytes` in `internal/datapath`, which fails without the fix. `TestATagCoversBytesPlaceAndKey` in `internal/stripe`, and
`TestOnlyGatewaysRebuildAStripeOfAnotherKey` in `internal/fleet/pool`.

**Cost.** One core of a busy machine checked 3.6 GB/s, where the CRC alone gave 22 GB/s: about 0.23 s of a gateway's CPU for each GB that is written, or read from memory. Whole reads were not measured.
Cells grow by 12 bytes (format 4), and frames to instances have version 5, so reads come from the bucket until `mayfly provision` has run. Lost chunks of older objects are rebuilt by gateways.
