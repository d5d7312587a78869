# A direct write trusts the bucket in two ways

**State:** open. No fix keeps a write at one trip. **Found by:** the project's own page of limits.

**How it shows.**

1. With `--backing-is-s3`, one node whose address comes to lead to a copy of the bucket acknowledges writes there.
2. If the bucket loses a new segment, and the whole catalog is lost within 0.2 s of the answer, the rebuild cancels the write, and logs that. The key has its earlier version.

**Why one trip cannot do better.**

1. A copy that was made a moment ago gives every answer that the original would. So the node cannot tell, and another must look for what it wrote. That look can only follow the write.
   A look beside the write, for something earlier, misses a move between the two, and the write's requests need not even share a route.
2. The entry and the segments are sent together, so none of them can say that the others arrived. A bucket that has lost a segment then equals one that never got it, which any death of a gateway leaves.
   A rebuild that has only the bucket must treat both alike.

**What a fix would cost.**

| fix | ends | cost |
| --- | --- | --- |
| the witnessed way for every write | both | [a second trip](../direct-writes.md), which doubles a small write's time. `--backing-is-s3` would mean nothing |
| put every key in doubt whose write lacks bytes | 2 | each rebuild under load leaves keys that answer 403 until their owners pick |
| members note the writes that they have resolved | 2, if a disk survives | a list in each note. It was not tried |

**What a user can do.** Give neither `--backing-is-s3` nor `--backing-owner`. Writes are then witnessed.

**Tests.** Both in `internal/metadata/commitlog/onetrip_test.go`, which are expected to fail.
