# fsck passed a bucket that no rebuild would accept

**State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** With a mark of entry 1,000 beside a short log, the trial rebuild succeeded. A real one waits for the entries up to there.

**Cause.** The trial stops at the live catalog's head, and so never checked the log's end.

**Fix.** It now fails if the bucket shows an entry applied that the catalog has not reached even afterwards. `--repair` does not delete such a mark, which may be the only trace of another history.

**Cost.** Four listings.

**Test.** `TestATrialFailsLikeARebuildForAMarkBeyondTheLog` in `internal/metadata/commitlog`.
