# The old bytes of a replaced linked object outlasted their KMS key

**State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A linked object was open on a mount. Its owner replaced it under another key, or deleted it, and disabled the old key. 140 s later the open file still gave all the old bytes.

**Cause.** The gateway asked for a byte of whatever the name held now, and took that answer for the old version's.

**Fix.** A ticket has its KMS key's id. Only an object under that key answers for it. If the name holds none, a ticket that is over a minute old ends.

At first only a read that was passed on put that id into its ticket. The tester's script showed it, and the test now has both ways.

It also took an empty successor for none, since that has no range to probe. A tester found that by reading, and such an object is now asked for whole (`TestALinkedTicketOutlastsAnEmptySuccessorUnderItsKey`).

**Cost.** A download of a linked object under KMS, or an open file, breaks off if it has lasted for a minute and its object is then deleted or put under another key. A ticket grows by the key's id.

**Test.** `TestALinkedTicketEndsOnceTheBucketCannotAnswerForItsKey` in `internal/s3api` fails without the fix.
