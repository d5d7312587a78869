# While readers fill the cores, writes get SlowDown from an idle bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With 600 readers of hot objects on one core, half of 40 PUTs of 8 MiB got SlowDown.

**Cause.** All bulk work took its turns at the cores in one queue. An upload needs hundreds of turns, and waited behind every reader for each. So it took seconds, and the bucket counted as slow.

**Fix.** Coding, and writing to connections that the gateway has dialled, are kinds of work of their own (`turns.Work`). The kinds take turns in rotation.

**Test.** `TestWritesDoNotWaitBehindACrowdOfReaders` in `internal/base/turns`, which fails if all kinds share one queue.

**Cost.** On full cores, readers leave more of them to writers. Not measured.
