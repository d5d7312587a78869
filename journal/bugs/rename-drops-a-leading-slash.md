# A rename moved another key than it named

**State:** fixed. **Found by:** a tester.

**How it showed.** In the bucket `data`, a rename from `/staging/a.bam` moved the key `staging/a.bam` of `data` over its target. A rename from `/a` moved `a`, and not `/a`.

**Cause.** `renameSource` dropped any leading slash that the bucket's name did not follow.

**Fix.** Such a source gets 400, which says how to spell it. To take the slash for the key's own was rejected, since a client that means another bucket could still move a wrong object.

**Cost.** A client that sent `/KEY`, which the guide never offered, must send `KEY`.

**Test.** `TestARenameMovesNoOtherKeyThanItNames` in `internal/s3api`.
