Record

# Reading the new code for losses

**The problem.** The worst bugs have been in the newest code. A model that had written none of it read all that stores, deletes or copies data at 38f739c0, and wrote a failing test for each suspicion.

## What it found

Every loss was where an operator's act meets a backup, or a second loss meets a migration. It found none in the commit path, but missed [one that a recording showed](../bugs/recall-names-no-entry.md).

- [A store that had lost data replaced its backup.](../bugs/backup-is-replaced-by-a-store-that-lost-data.md)
- [A backup that was copied over a store opened in its place.](../bugs/backup-copied-over-a-store.md)
- [A paused backup deleted another store's.](../bugs/backup-outlasts-an-emptied-target.md)
- [A copy on the server took spoilt bytes.](../bugs/backup-copies-spoilt-bytes.md)
- [A finished backup could be of no use.](../bugs/backup-is-finished-but-does-not-open.md)
- [An export gave the state before an upgrade.](../bugs/export-reads-the-log-before-an-upgrade.md)
- [A second server could ignore conditions.](../bugs/second-server-ignores-conditions.md)
- [Leftovers stopped the sweep.](../bugs/leftovers-stop-the-sweep-after-a-restart.md)

The first three have one cause: a number was taken for an identity. Numbers repeat once a bucket is put back, emptied or copied.

## What it found sound

This was by reading alone.

| suspicion | why it does not happen |
| --- | --- |
| A copy's intent loses its bytes to a delete of the source | The delete cancels an open intent, and a resolved one is settled before the delete is judged. |
| A delayed request to stage follows the refused plain commit, whose blobs are released | That commit has raised the fence, so the request is declined. |
| A checkpoint holds a resolved intent that the log then cancels | Only the staging judge resolves, and a new judge sees the resolution or has stopped it. |
| Two staged writes pass a quota together | Each intent's room is kept free until it is settled. |
| A repeat takes effect twice | A recall either finds the receipt, or leaves one that refuses the first try. |
| The collector takes a backup's bytes, or its hold runs out | A backup finishes only on a listing of its target, and otherwise takes a later moment. |
| Two backups delete each other's tables | A run deletes only after a look that the later run's claim would fail. |
| A resumed export keeps an old version | A file's date includes the ETag, and an object's origin the stamp. |
| An expiry outlives its rule or its version | It is conditional on both stamps. |
| A late collector deletes a table of the newest checkpoint | Drafts are listed after the manifest is found, and no key is used twice. |

## A run that failed

After the fixes, `test/recorder/backups.py DIR 7 backup` on two cores called P170 broken once. A run had been paused before it claimed the target, so once resumed it made a whole, later backup.
The trial allowed only the moments of the run in between. A copy of the trial that paused early showed the same twice in three pauses, and both states were of one moment before the resumed run ended.

## What is left

- A segment that is spoilt in the target, and keeps its size, is found only by an export of the backup. Finding it in each run would take reading the whole backup.
- A target on three or more servers is not checked for their order.

An export synced each file, but not its folder, so a loss of power just after it could take a file. It now syncs the folders before it exits. No test cuts the power there.
