# Equal changes of a large versioned key got SlowDown at once

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault, four clients deleted one versioned key of 62 MB at once, or wrote the same bytes to it. 8 of 16 got 503.

**Cause.** Changes with the same effect share their lock, so the second met [the first one's note](linked-large-version-outlasts-its-lock.md).

**Fix.** A single change of a large file that has a version id shares its lock with none. Now 16 of 16 succeed. Two batches of deletes still share theirs, as do changes of a file from before the versioning, and the second may have to be repeated.

**Test.** `TestEqualChangesOfALargeVersionTakeTurns` in `internal/linked`, which fails without the fix.

**Cost.** The repeat of such a change of unknown fate waits for its lock to lapse.
