# An export to a bucket replaced other people's objects, and forgot some of its own

**State:** fixed. **Found by:** testers, in three ways.

1. An exported object was edited by a tool that keeps metadata. The next export replaced it without `--overwrite`.
2. An object that another program wrote during the export's upload was replaced.
3. An object with 2,000 bytes of metadata was left with an earlier version's metadata and tags, or refused as somebody else's.

**Cause.** The export took any object with `mayfly-origin` for its own, sent no condition, and left the origin out in silence if it had no room.

**Fix.** An origin counts only while the object has the bytes that it describes. For that it now also has the sizes of the version's parts. An origin without room is a small object under `.mayfly-origins/`, which is written after its object.
Each write has `If-None-Match: *`, or `If-Match` with the ETag that was judged. After a failure the export looks whether its own earlier try has made the object.

A tester of this fix found two more ways. An object or file that somebody had moved to another name still passed for an export's, so origins and marks now have a hash of their key. Those of 62376a93 have none, which [took another fix](export-replaces-an-earlier-releases-moved-object.md).
And an object without room for its origin never got one, if an earlier release or a killed export had written it. It is now written once more.

A tag could have held the origin, but an object may have all ten. A small object beside every exported one would have spared all downloads, and doubled the requests and the keys.

**Cost.** An object whose ETag proves nothing, since it is under KMS or in other parts, is downloaded before it is replaced. An object without an origin costs one more GET.
Origins of 62376a93 lack the sizes. The first form of this fix therefore disowned every upload in parts that that release had exported, as a tester of the fix showed. It now tries the sizes that clients usually choose, so only uneven or unusual ones need `--overwrite` once. A server that ignores conditions leaves the second case open, and no request could close it there.

**Tests.** `TestAnExportSparesItsObjectOnceSomebodyHasMovedThatToAnotherKey`, `TestAnExportSparesItsFileOnceSomebodyHasMovedThatToAnotherName`, `TestAnObjectThatLacksItsOriginForWantOfRoomGetsOne`, `TestAnOriginWithoutSizesStillTellsAnExportsObjectFromAnEdit`, `TestAnExportToABucketBringsItsOwnObjectsUpToDate`, `TestAnExportToABucketSparesAnEditThatKeptItsMetadata` and `TestAnExportToABucketSparesWhatIsWrittenMeanwhile`.
