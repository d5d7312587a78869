# A copy without a condition failed while its source was being written

**State:** fixed for a caller who controls the source. **Found by:** a tester.

**How it showed.** A copy that named a checksum got 503 while uploads in parts, with differing ACLs, kept replacing its source. In a link, a copy onto itself got 412 after one direct write, which no SDK repeats.

**Cause.** After one loss the copy took any source with the same ACL, but only once, and though the ACL means nothing to an owner. In the link, the gateway passed on the refusal of its own condition.

**Fix.** From its first loss on, a copy takes any source that it would judge alike, and the ACL counts only for a guest (`object.Like`). The linked copy begins again, and judges its client's conditions with the new source.

**What is left.** A guest's copy of an upload in parts can still lose to a change of ACL at every try, and gets 503.

**Cost.** None.

**Tests.** `TestAnOwnersCopyOutlastsUploadsOfItsSourceWithOtherACLs` and `TestALinkedCopyOntoItselfIsSentAgainAfterADirectWrite` in `internal/s3api`.
