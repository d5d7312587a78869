# Two lists of promises disagreed on late writes and clocks

**State:** fixed for a request whose date gives it away. No fix is possible without a sign. **Found by:** a review of the documents.

**How it showed.** P6 said that a failed write undoes no later call, and P16 that only expiry depends on a clock. [The design](../../docs/design/promises.md#a-write-that-its-client-gave-up) promises less on both.

**Why P6 cannot hold without a sign.** Take two histories, in which a PUT and a DELETE of one key are signed in the same second, or presigned:

1. The PUT is held on its way, by something that keeps its socket open. Its client gives up, and deletes the key. The PUT then arrives.
2. The client deletes the key, and then sends the PUT.

The store gets the same bytes at the same times, on a live connection. It must carry out the second PUT, and so carries out the first. To refuse every first try would tell them apart, but fails each client that does not repeat. S3 has no such promise.

A tester who checked this agrees, but saw a sign that was not used: a request that is clearly late undid a call that was signed under 2 s after it.

**Fix.** A request that is 4 s late is refused behind a call of the next second too (`store.checkDate`).
Within its own second no date tells: a client may delete a key, and send a PUT with the same date up to 15 minutes later.

| option | why not |
| --- | --- |
| Refuse it behind any call of its own second | A lone client whose clock is slow, and who opens a connection for each call as curl and nginx do, is refused for its own last write. |
| Refuse it behind a prompt call of its own second | Built, and taken out. The reproduction of a swelling cache sends one signed PUT for 90 s, as load tools do. It was refused for good behind its own first write: 1,837 of 60,000 succeeded. |
| Count 2 s as clearly late | That is a delay of just over a second, which racing writers on a busy machine have. |

**Cost.** A client whose clock is 4 s behind, or more, is refused for a second longer after another's write.

**Why P16 cannot hold as it is worded.** `Last-Modified` is a reading of a clock. And a linked bucket cannot be asked whether a request is still on its way to it: an ETag can come back, so only the end of its signature stops that for certain.
What does hold is that no order of writes in the store's own buckets rests on a clock.

**The lists.** P6 and P16 now have the exceptions that the design has always stated.

**Tests.** `TestAClearlyLateWriteUndoesNoCallThatWasSignedASecondLater` in `internal/s3api` and `TestTheLaterAWriteIsTheLessItsDateNeedDiffer` in `internal/store`. [Each other sign has its own](late-write-of-a-direct-client.md).
