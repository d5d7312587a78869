# A late entry stayed undecided in an idle store, so backups failed and an export guessed

**State:** fixed. **Found by:** a tester of [the fix that made views wait for the log](backup-holds-writes-that-never-happened.md), who did not write it. That fix caused the failing backups.

**How it showed.** A leader died, one of its entries landed 5 s late, and nobody wrote afterwards.

1. It was the first entry after a rebuild. An export took the store for stopped, and had a version that the store never served. Backups failed.
2. It was only the copy of the second of two entries. Every backup failed after 3.5 minutes, although the store was sound.

**Cause.** A new leader owed no entry while the head was where the rebuild had left it. And its one entry decides only one number, while a view waited for any lone copy, even a void one.

**Fix.** An idle leader looks beyond its head every 2 s, until an entry of its own is applied. It does so again after any error, since an entry that it has given up itself can land late too.
A view does not wait for a lone copy if all entries from there on are void.

**Options.** An entry after every rebuild would give a copy of the bucket a history of its own as soon as members were started on it. A view cannot apply a void copy, since a rival may still win its number.

**Cost.** Two GETs every 2 s while a store is idle after a rebuild or an error. A write does not wait for them.

**Tests.** `TestAnIdleLeaderDecidesALateFirstEntryAfterARebuild`, `TestAnIdleLeaderDecidesALateEntryThatItHadGivenUp` and `TestAViewWaitsForALoneCopyOnlyIfSomeEntryFromThereOnCounts` in `internal/metadata/commitlog`.
