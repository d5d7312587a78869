# A backup that had been overtaken copied spoilt segments over the finished one's

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code. 505ead59 has it too.

**How it showed.** One backup was paused, and a second finished. Ten segments then rotted in the store's bucket, and the first run went on. Neither bucket had those ten objects afterwards.

**Cause.** The server's copy had no condition, and its checksum is compared only once it has replaced the key. The run went by a listing from before its pause.

**Fix.** The copy has `If-None-Match: *`, and a key that turns out to be taken is read back. So only bytes that have been checked ever replace a segment.
Some servers ignore that condition on a copy. Each but S3 is asked to copy one probe over another first, and unless it refuses, the bytes go through the client.

A tester of this fix, who did not write it, lost one copy's answer at a target that could not be read, and the run failed in spite of `--trust-target`. The server's checksum now counts there too (`TestATrustedTargetIsNotReadForACopyThatFindsItsKeyTaken`).
Where a HEAD tells none, as at the lab's server, that run still fails, and says so. A repeat finds the key listed, and needs the same read.

A look for a later run before each copy was the other option. It does not stop a request that is held up.

**Tests.** `TestACopiedSegmentReplacesNothing` and `TestAServerMustShowThatItsCopiesReplaceNothing` in `internal/backing`, and `TestACopyThatFindsItsKeyTakenIsReadBack` in `internal/backup`.

**Cost.** Four requests for each server of the target. On one that fails the probe, each new byte is downloaded and uploaded.
