# One foreign object beside the checkpoints stopped every rebuild

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With `checkpoints/notes.txt` in the bucket, `status` found no problem, but after the members restarted the store did not serve again. Salvage did not help.

**Cause.** The last key under `checkpoints/` was taken for the newest manifest, whatever its name. Under `checkpoint-parts/`, `log/` and `epochs/`, a short number such as `2027` passed for one of ours.

**Fix.** A key counts only if it has exactly the form that Mayfly writes (`commitlog/keys.go`).

**Test.** `TestForeignObjectsStopNoRebuild` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** None.
