# A copy of the store's bucket in a linked bucket made every gateway exit

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** The store's bucket was copied, as by `aws s3 sync`, into one that was linked. A minute later both gateways had exited. One that got the link by a change of its file panicked. 505ead59 did neither.

**Cause.** A link that is written to is checked each minute, and the copy looks like the store's own bucket. That ended a gateway if it had started with the link. Otherwise the link was watched anew each second, and each watch closed the same channel. A link that had been open also served for a moment each time.

**Fix.** It is trouble like any other: the link answers 503, `status` says why, and the link serves again once the copy is gone. To exit only at a start was rejected, since each restart would then take a gateway away.
A link under the own bucket's very name still ends a start.

**Cost.** A gateway whose link leads to the own bucket under another name now starts, with that link closed.

**Tests.** `TestALinkIsClosedWhileItsBucketHoldsACopyOfTheStore` and `TestALinkThatHasNotOpenedCanBeVouchedForTwice` in `internal/linked` fail without the fix.
