# On versitygw, a deleted version met a client's conditions, and a copy onto itself revived it

**State:** fixed. **Found by:** a tester.

**How it showed.** In a versioned bucket, with no fault. A key was deleted between the last part of a copy onto itself and its Complete, which brought it back. A PUT with the deleted ETag in `If-Match` got 200,
and one with `If-None-Match: *` got 412, as if the key existed.

**Cause.** versitygw's delete marker is [the deleted file, with its ETag](linked-put-over-a-marker.md). A condition that the client or the copy had set was left to the server.

**Fix.** The gateway looks at the key under its lock (`linked/pin.go`). A change with `If-Match` gets NoSuchKey if it is absent. Where the server keeps denying that an absent key is absent, `If-None-Match: *` gets a 503 that says so.
Direct writers take no lock, and are judged as the server judges them.

**What was undone.** At first that condition was sent as `If-Match` of the deleted ETag, and succeeded. A tester showed that it then overwrote a direct write in 17 of 900 races. A second look would have left those
that store the deleted bytes again, so no condition can stand in for the client's. The test that demanded one winner there, which was never released, now demands that no such request is sent.
The tester then found that the races which earlier PUTs of over 256 MiB had lost counted towards that 503, for good. Only a request's own count now (`TestRacesThatLargePutsHaveLostDoNotCostALaterOneItsAbsentKey`), and the loser of such a race gets its 412 again (`TestALargePutThatWantsItsKeyAbsentAndLosesARaceGets412`).
Review found that such a race still counted against the next plain PUT, which then gave up its protecting condition a try too soon (`TestARaceThatAPutWantingAbsenceHasLostDoesNotCostAPlainOneItsCondition`).

**Test.** `TestADeletedLinkedVersionMeetsNoIfMatch` and `TestAPutThatWantsADeletedLinkedKeyAbsentIsNotToldThatItExists` in `internal/s3api`, which fail without the fix.

**Cost.** On [a server that may keep files](linked-slow-file-clock.md), a HEAD for each conditional write. Not measured. Over a delete marker of versitygw, `If-None-Match: *` still cannot succeed, with or without Mayfly.
