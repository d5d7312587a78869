# Slow readers shut everybody out of linked buckets

**State:** fixed, but for objects under 2 s old. **Found by:** a tester.

**How it showed.** 600 clients read a warm file slowly by `bytes=0-`, at a gateway of 512 MiB. Some were refused, and so were a PUT and a listing beside them.

**Cause.** Such a read is passed on to save a trip, and holds one of the gateway's places for as long as its client likes.

**Fix.** Reads that the data path could serve get half of the places. Any more take the data path (`passToSaveATrip`).

**Cost.** Those wait for one more trip. Reads of objects under 2 s old must still be passed on, and can still take every place: `TestSlowReadersOfAYoungObjectLeaveWritersTheirPlaces` is expected to fail.

**A second way to it** is a regression of [the fix for uploads of one second](linked-uploads-of-one-second-pass-for-one.md), which a tester showed on the real programs in two runs of two. An object with [an abandoned upload of its key](abandoned-upload-breaks-a-linked-download.md) counts as young for as long as that is open. Beside 600 slow readers of one, 88 of them, a PUT and a listing got 503. It has no test of its own.

**Test.** `TestSlowReadersLeaveWritersAndListersTheirPlaces` in `internal/s3api`.

**Readers by `partNumber`** took every place in the same way, as a tester of this fix showed. Only the bucket knows where a part begins, so they are still passed on. But beyond half of the places, the data path takes the download over as soon as the answer has named its range (`handOver`). `TestSlowReadersOfAPartLeaveWritersTheirPlaces` fails without that.
