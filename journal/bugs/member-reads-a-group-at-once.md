# A member read the records of a whole group of entries at once, without a bound

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** By reading, and as [the journal admitted](../unappliable-entries.md): a thousand small deletes can name records of 700 KiB each, and a rebuild applies 256 entries in one go.

**Cause.** All that a group's commands name was fetched together, and kept until the last was applied. So was every blob that they released.

**Fix.** Versions and uploads are fetched 200 at a time, and forgotten beyond 16 MiB. One call returns 100,000 released blobs at most. With the largest records that is still 140 MB, but that no longer grows with the entries.

**Test.** `TestWhatIsReadAtOnceDoesNotGrowWithTheEntries` in `internal/metadata/catalog`, which fails without the fix.

**Cost.** Large entries take more trips to etcd, in a rebuild too. Not measured.
