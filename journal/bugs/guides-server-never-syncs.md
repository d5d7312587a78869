# The S3 server of the guide to hosts never synced

**State:** fixed. **Found by:** a tester, who traced the server's system calls during 20 acknowledged PUTs, and saw no sync.

**Cause.** The guide started versitygw with its defaults, and left syncing to a link. The version that we tested, 1.8.0, cannot sync at all. So a power cut under that server lost acknowledged writes.

**Fix.** The guide starts 1.12.0 with `--fsync`, which syncs files and folders, and the tests run on that version. With 1.8 the guide's command now fails at once, for its unknown flag. The lab sets `VGW_FSYNC`.
No request can show whether a server syncs, so Mayfly itself cannot check it.

**A side effect.** The probe for [`--sidecar`](key-taken-but-absent.md) does not fire on 1.12, which takes an object's metadata away at an overwrite. By its source, 1.12 also looks for the object before it judges `If-None-Match`, so a key that is taken but absent cannot arise there.
That was read, and not tried with kills. The test of the refusal keeps 1.8, in a module of its own.

**Cost.** Each write to that server waits for its disk. That was not timed.

**Test.** `TestTheGuideToHostsSetsUpAClusterWithNoStandIn` runs the guide's server under strace, and demands a sync of the log's folder. No real power cut was tried.
