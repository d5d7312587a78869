# Two lists of promises disagreed on late writes and clocks

**State:** no full fix of the product is possible. **Found by:** a review of the documents.

**How it showed.** P6 said that a failed write undoes no later call, and P16 that only expiry depends on a clock. [The design](../../docs/design/promises.md#a-write-that-its-client-gave-up) promises less on both.

**Why P6 cannot hold without a sign.** Take two histories, in which a PUT and a DELETE of one key are signed in the same second, or presigned:

1. The PUT is held on its way, by something that keeps its socket open. Its client gives up, and deletes the key. The PUT then arrives.
2. The client deletes the key, and then sends the PUT.

The store gets the same bytes at the same times, on a live connection. It must carry out the second PUT, and so carries out the first. To refuse every first try would tell them apart, but fails each client that does not repeat. S3 has no such promise.

A tester who checked this agrees, but sees a way to narrow it: a request that arrives 5 s late could also be refused after a write of its own second or the next. That is not built. `TestAClearlyLateWriteUndoesNoCallThatWasSignedASecondLater` is expected to fail. `TestDatesRefuseNothingElse` demands the opposite, so a fix must change that too.

**Why P16 cannot hold as it is worded.** `Last-Modified` is a reading of a clock. And a linked bucket cannot be asked whether a request is still on its way to it: an ETag can come back, so only the end of its signature stops that for certain.
What does hold is that no order of writes in the store's own buckets rests on a clock.

**Test.** None can tell those histories apart. [Each sign has its own](late-write-of-a-direct-client.md).
