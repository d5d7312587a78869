# A copy in parts cut its source short once the catalog had forgotten a delete

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** `aws s3 mv` 2.9 had read a size of 10 MiB. A folder of 20,000 keys was emptied, and the source written again with 12 MiB. The move copied ten, deleted the source, and exited with 0.

**Cause.** [The check](copy-in-parts-joins-versions.md) was waived for a version that is `First`. That flag says only that the key was not deleted while the version was being written, which is enough for dates.

**Fix.** It is waived only if the key's slot of deletions also lacks its name, and has never dropped one. The gateway reads the slot, so nothing new is stored, and stored objects are covered.

**Options.** A record of every deleted key would be exact, and grow for ever. An age after which a version is trusted would be a guess at how long a sync can run.

**Test.** `TestACopyInPartsIsNotCutOnceTheSourcesDeletionIsForgotten` in `internal/s3api`, which fails without the fix.

**Cost.** One more read for a range without an ETag. Whole copies are not affected.
At first, most copies of only an object's start got 412 after about 16,000 deletes in a store. Each slot now also has a Bloom filter of all its names (`catalog/deleted.go`), at 270 bytes more for each delete and 1.1 MB in all.
By calculation, 2 % of such copies are then refused after a million deleted keys, and half after four million. `TestAKeyIsKnownNeverToHaveBeenDeletedAmongManyThatWere` fails without it.
No bounded record can end those refusals, since the same requests come from a client that means the start, and from one that saw a shorter version. A slot that an earlier release has filled stays as it was.

**Checked** by a tester of the S3 interface, who wrote none of this. No bounded record can end the refusals. A further filter for each full one would make them rare, at about 2 bytes for each deleted key, for ever. The tester would leave it. A store that saw 16,000 deletes under 505ead59 gains little.
