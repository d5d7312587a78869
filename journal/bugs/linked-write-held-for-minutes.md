# On a server that never ends a silent upload, a PUT that a proxy holds for longer than its lock can still undo a later change

**State:** fixed. It ended with its cause: [only S3 is linked for writing, or for objects that change](../links-only-on-s3.md). The tests named below are gone. **Found by:** review of ced245f.

**How it showed.** A PUT of an absent key has sent all but its last byte to versitygw, and something between the two machines has taken that byte and holds it for more than 45 s. The client repeats the PUT and deletes the key.
The byte arrives, and the key is back. The same happens if the key is given its old bytes again. A [paused or cut gateway](linked-last-byte-outlives-a-pause.md) no longer suffices, unless it is stopped twice within one write.

**Cause.** The signature was accepted in time, [the lock](linked-late-write.md) has lapsed, and the condition holds once more. S3 ends such an upload after 20 s. versitygw 1.8.0 waits for ever.

**Why no PUT can be stopped.** It checks the date once it has 8,192 bytes of the body: held for 5 s past its signature, a PUT of 8,192 bytes got 403, and one of 8,193 got 200. The body goes to a file without a name, which no request can reach.
After the last byte it compares only the key's ETag with the condition. When the key is absent again, the server's state is the one in which it would rightly have stored the PUT, so it must store it now.

**No gateway can mend that within the promises.** versitygw's source reads no clock between a PUT's first 8,192 bytes and its file's appearance, however the request is signed. A presigned PUT, held 3 s past its end, fared the same: 403 at 8,192 bytes, and 200 at 8,193.
Nor does any request show whether a PUT is still open. So after a PUT of unknown fate there are only three choices. The gateway refuses that key's delete for ever, against the promised 60 s. Or it leaves something at the key that
fails the condition, which direct readers would see in place of an absent key. Or it never sends such a PUT, which the table rules out.

**What was tried.** Each other way to make an object was run against versitygw. All three expire as they should, and each has a fault that is met far more easily than this one:

| way | what happened |
| --- | --- |
| An upload of one part, and its Complete | The ETag is not the body's MD5, and stays so after a copy onto itself, also under another spelling of the key. Clients that compare the two would fail every write. |
| A PUT to a spare key, and a copy | The copy ignores `If-Match` and `If-None-Match`: it replaced an object under either. A client's own conditions would no longer hold against direct writers. And when the server was paused for 5 s in a copy of 300 MiB, that replaced a later PUT of other bytes, though its signature had ended and its source had been deleted. |
| A POST of a form, whose policy is judged after the last byte | It takes no conditions either, and the server holds the whole body in memory. |

Then the PUT itself was tried in every form that the server takes, each with 20,000 bytes of which the last 100 came 3 s after its signature had ended:

| way | what happened |
| --- | --- |
| A signed hash of the body, a signature on each chunk, or `Expect: 100-continue` | Stored. The chunks' signatures are checked against the first one's date, and not against a clock. |
| `Transfer-Encoding: chunked` | 411, at any size. |
| The last bytes are withheld until the lock is confirmed | The gateway [does so already](linked-last-byte-outlives-a-pause.md). It is those bytes that the proxy holds. |
| The next change removes the key's folder | Stored. The server makes the folder again. |
| The next change leaves a folder at the key, which a HEAD calls absent | 412. But the folder is listed, a direct PUT of the key gets 409, and it would have to stay for ever. |

Undoing a late arrival would not help: direct readers see it first, and the bytes that it replaced are gone. What could be closed was: [a PUT over a delete marker](linked-put-over-a-marker.md), and [one that had lost two connections](linked-resets-drop-the-condition.md), were sent with no condition at all.

**A Complete** that the server has begun [is aborted by the key's next change](linked-join-outlasts-its-lock.md). One whose list of parts was over 8,192 bytes could be held as a PUT can: with 110 parts, that revived a deleted key.
That is mended. From 30 parts on, the next change also aborts an upload whose join has not begun.

So is a list of fewer parts that its client has padded to that length: the gateway spells it anew, or refuses it if it is still too long (`linked/padding.go`).

A Complete can still land late if the server runs with `--sidecar`, and has reached the last part, after which it no longer misses the upload: that was tried, and revived the key.
Such a join cannot be told from one that has crashed, so the key's next change could only wait, without a bound.

Another case is mended: the removal of an earlier Complete's note was held up, by a pause or on its way to the log, until it took the next one's away. Now the log [changes a note only if it has a given text](../../docs/design/format.md#a-log-entry),
and each try at a Complete has a text of its own. Receipts and declarations of prefixes are removed in the same way.

The source was read once more for a request that would wait behind a held PUT. There is none: a PUT takes its key's lock on the server only after its last byte.

**What a user can do.** Reach versitygw directly, or through a proxy that drops a request which it has not passed on within 20 s. Or upload in parts. Keep its metadata in extended attributes, as is its default. S3 needs none of this.

**Test.** `TestAPutThatOutlastsItsLockCannotReviveAKeyThatIsAbsentAgain` in `internal/s3api`, which is expected to fail. `TestALongCompleteThatOutlastsItsLockCannotReviveAKey` there fails without what was mended.
So do `TestAShortListOfPartsIsSentWithoutItsPadding`, `TestACompleteThatHasLostItsLockLeavesALaterOnesNote`, `TestAChangeThatLostItsLockWhileItEndedAJoinLeavesALaterOnesNote`, and the two whose names begin with `TestARemovalThatIsHeldOnItsWayToTheLog`.

**Cost.** If a Complete of 30 parts or more has an unknown fate, and its key is changed before it is repeated, the repeat gets NoSuchUpload. The log has one more kind of command, in format 5.
