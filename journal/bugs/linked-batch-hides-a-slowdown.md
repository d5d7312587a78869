# s3fs and s3cmd reported a linked batch as deleted, though keys were left

**State:** fixed. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** After one 500 to a PUT, which the SDK repeated, `fs.rm` and `s3cmd del -r` succeeded and left that key. A zarr array that was made anew then read a chunk of the old one.
With no failure, but 200 ms more on each of the bucket's answers, `fs.rm` left 190 of 1,000 keys.

**Cause.** A key that was [locked](linked-lock-fails-a-batch.md), or [not begun within 15 s](linked-silent-batch.md), got SlowDown inside a 200. These clients read no key's error.

**Fix.** The other keys are deleted as before, and then the whole batch gets 503 if any key would (`s3api/delete.go`). Clients repeat that, or report it.
That alone would have refused a slow batch for ever, since an absent key took two trips, as its delete had. So after an absent key, a batch asks about the next with the GET alone (`headInBatch`).
In the tester's script, s3fs, s3cmd and zarr now leave nothing, and the 1,000 keys take 26 s with one repeat.

To keep a slow batch alive with spaces was rejected: a later failure would have to follow a 200, which hides it from such clients again.

**Cost.** A client that did read the errors must now repeat the whole batch. It can fail for up to 60 s behind one locked key, as that key's own delete does, and a repeat may meet a delete's condition anew.
A key that follows an absent one, and is there, takes one trip more.

**Tests.** In `internal/s3api`, `TestALockedKeyFailsNoOtherOfItsBatch`, `TestABatchLeavesOutEveryKeyThatIsStuck`, `TestASlowBatchOfDeletesIsAnsweredWithinTheStallLimit` and `TestARepeatedBatchTakesOneTripForMostKeysThatAreGone` fail without the fix.

## A full batch at a late bucket

With 32 keys at once, a batch of 1,000 never succeeded if a trip took over about 0.45 s. Now a batch that is not done after 4 s has a quarter of its keys under way at once. A prompt bucket is done by then, and so sees no more than before.
The batch's 32 places stand for 32 MiB, which is 134 kB for each of 250 requests without a body. Their real memory was not measured. To start all batches that wide would pass S3's rate limit with two of them, by arithmetic.

`TestTheRepeatOfAFullBatchSucceedsAtASlowBucket` in `internal/linked` fails without the fix, and passes with trips of up to 1.4 s. From 1.5 s on, a link takes every request for overdue, and sends it again.
