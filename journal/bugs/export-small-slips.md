# An export changed a default type, skipped changed objects, and left folders unsynced

**State:** fixed. **Found by:** testers of the operator's tools, who did not write the code, at 505ead59.

| how it showed | cause | fix |
| --- | --- | --- |
| An object without a `Content-Type` reads as `binary/octet-stream`, and its export as `application/octet-stream`. | The SDK has a default of its own. | The store's default is sent. |
| By reading: a loss of power after exit 0 could take files. | Only folders that gained a file in this run were synced. | So are those of files that a killed run wrote, and the parents of a new destination. |
| An object that had been overwritten with its metadata kept was "there already". | Only `mayfly-origin` was compared. | The size is too, and the ETag where both are MD5s. An object in other parts or under KMS is downloaded, and hashed as the version's ETag was. So is a file with the right size and date. A checksum in the metadata would spare that, but an upload in parts needs its metadata before its bytes are read. |

**Tests.** `TestAnObjectKeepsItsContentType…`, `TestEveryFolderOnAFilesWayIsSynced…`, `TestAnObjectThatHasKeptOnlyItsMetadata…`, `TestOtherBytesOfTheSameSize…` and `TestAFileThatHasKeptOnlyItsSizeAndDate…` in `internal/export`, which fail without their fixes. No power was cut.

**Cost.** A sync for each folder, also in a run that writes nothing. A second export reads the files, and those objects, that it skips.
