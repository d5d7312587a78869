# On versitygw, a failed change can undo a later one if the server's disk stalls, or it waits behind a direct writer's large version

**State:** fixed. It ended with its cause: [only S3 is linked for writing, or for objects that change](../links-only-on-s3.md). The tests named below are gone. **Found by:** a tester, and review.

**How it showed.** In the tests below, with a model of the server. A PUT gets 503, a DELETE of its key is acknowledged, and then the PUT lands.

**Cause.** versitygw 1.8.0 reads no clock once it has a request's last byte, and goes on after a hang-up. A gateway waits only for as long as it expects the server to need:

- 30 s for any change, and [longer for the copy of a large version](linked-large-version-outlasts-its-lock.md): a minute, and 2 MB/s for ten minutes, and 50 MB/s beyond. A disk that is slower, or hangs, or a server that is paused, outlasts that.
- The same for [a PUT that waits behind such a copy](linked-large-version-holds-up-other-keys.md), and 3 s for all those to land. But no gateway hears of a copy that a direct writer has caused. The note also misses a delete under another spelling of the key, as `a/b` for `a//b`.

**What was tried.** The two fixes above, which cover the copies that Mayfly causes, on a disk of that speed. A longer bound only moves the edge, and without any a lost request would close its key for ever: no request shows whether a PUT is still at work.

A delete could wait behind a harmless write in the same queue. The server's source has none. A PUT or a Complete whose condition is false is refused before it queues, and one whose condition holds makes an object or a folder, which direct readers would see.
Nor would that order a slow delete, which takes no place in the queue. To refuse a key's deletes after every PUT of unknown fate would break the promised 60 s after each death of a gateway, and would still need a bound.

**What a user can do.** Turn versioning off on a server whose disk is slow, or overwrite large objects only through Mayfly. Restart a server that has hung before its disk is back. S3 needs none of this.

**Test.** `TestAPutRevivesNothingHoweverSlowlyItsServerSavesAVersion` and `TestAPutThatWaitsBehindADirectWritersLargeVersionRevivesNothing` in `internal/linked`, which are expected to fail.

**Cost.** None.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No request can verify that another server keeps the order, so writing only to S3 is a choice of scope. The order must rest on S3's behaviour: `If-Match` on every write narrows that, but not for bytes that return.
