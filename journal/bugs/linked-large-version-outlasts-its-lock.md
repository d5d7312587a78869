# On versitygw, a failed change of a large versioned object undid a later one

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault and no proxy, in a versioned bucket, on a disk that needed 70 s to copy the key's old object. A DELETE got 503, and later deleted an acknowledged PUT. A PUT got 503, and later revived a deleted key.

**Cause.** versitygw 1.8.0 judges a change's condition, copies the old file to its folder of versions, and then makes the change, whatever the key holds by then. It does so in silence, and goes on when the gateway has hung up.
The gateway gave up after 20 s, and the lock lapsed 45 s later.

**Fix.** Before it replaces or deletes a versioned file of 60 MB or more, a gateway notes in the catalog what the key holds (`linked/snapshot.go`). An answer removes the note. While it is there, the key's other changes get SlowDown,
until the key has changed as that change would have it, or the copy must be over. So the gateway's death does not matter. A copy is given a minute, and then 2 MB/s for up to ten minutes, and 50 MB/s beyond that. A Complete has five minutes more.

**What it assumes.** That the disk is no slower, which [is an open bug](linked-server-applies-a-change-late.md). And that no direct writer deletes the key during a delete's copy, which would pass for its end.
At first any direct change did (`TestADirectWriteIsNotTakenForTheEndOfASlowDelete`). Over a delete marker, the size is known only with `s3:ListBucketVersions`.
Nothing that the server shows tells a running copy from a request that was lost, so without a bound a key could be refused for ever.

**Test.** `TestNoChangeIsAcknowledgedWhileALargeVersionIsSavedForAnEarlierOne` in `internal/linked`, which fails without the fix, and `TestALostChangeHoldsUpItsKeyOnlyForAsLongAsAVersionMayTakeToSave`.

**Cost.** Such a key can be refused for more than the promised 60 s: for as long as the server works, and if the request was lost, for the whole bound. That is 3 minutes for 220 MB, and 16 for 14 GB.
This holds on every server but S3, also where no file is copied, and without `s3:GetBucketVersioning` also in a bucket without versions.
There each change costs one more read of the catalog, and some cost one more HEAD. One of a large file costs up to two more requests and two commits. Not measured. The note is part of format 6.
