# An export gave a store as it was before its upgrade

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A store was migrated and took writes. Before its next checkpoint, both copies of the migration's manifest were lost. `mayfly export` then read the old log up to the seal, and so had deleted keys, and lacked the writes. A rebuild was right, since it migrates again and replays.

**Cause.** The newest manifest was an old one again, and nothing looked beyond the seal.

**Fix.** `migration.Read` fails if the new log has an entry.

**Test.** `TestTheOldLogIsNotReadInPlaceOfANewOneThatHasLostItsManifest` in `internal/metadata/migration`, which failed before.
