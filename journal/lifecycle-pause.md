Stands

# Lifecycle rules wait after a restore

## The problem

A backup holds the buckets' lifecycle rules, and its objects go on ageing. A tester opened a backup as the guide said, and within seconds
its rules had [deleted the objects and their segments](bugs/opened-backup-expires-its-objects.md). If a rule that was too wide is the reason for a restore, it strikes again, at the last copy.

## The options

Only the last was built. The others were judged by reasoning, and nothing here was measured.

| option | why not |
| --- | --- |
| `backup` leaves the rules out, as salvage does | Backups that exist already keep theirs, and every owner must remember and type the rules again. |
| The first rebuild marks each rule `Disabled` | Owners' documents change under them, a tool that syncs settings turns them on again, and nothing tells a paused rule from one that its owner disabled. |
| A flag of the gateways | It is lost at the next restart, or stays in a config file and defeats the next restore. |
| A record in the catalog, which the judge checks | It is the tightest, but `mayfly restore` has no catalog to write to, so it would need an object in the bucket as well. |
| **An object in the bucket** | Chosen. |

## The design

`epochs/-lifecycle-paused-<random>` pauses every rule. Two parties store it, both before the catalog opens:

- Members, if the bucket has a checkpoint and nothing under `epoch-starts/`. Every rebuild notes a start, and a backup has none, so this holds for backups of any release,
  for copies of them, and for a backup of a store that was itself restored. The record under `backups/` was the first guess. But a run that is paused can leave one in a live store, and a partial copy can lack it.
- `mayfly restore --accept-loss`, unless the bucket is empty. Deriving the pause from the restore's own record would have paused, at the upgrade, every store that was ever restored.

The collector lists the pauses before it applies a rule, and remembers "none" for that opening of the catalog, so a store that was never restored pays two listings for each opening and collector.
It believes "none" only from a bucket that has a start, and so not from an empty server. A rebuild pays one more listing.

`mayfly lifecycle resume` deletes the objects that it has listed. It is a subcommand because a flag could also come from a variable or a config file.

## What it does not cover

A bucket that is put back while the members' disks are wiped too looks like any restart, so its rules run. Salvage needs no pause, since it drops all rules.
A store that has lost every key under `epoch-starts/` expires nothing, and is paused at its next rebuild.

[Three gaps in this](bugs/rules-run-on-a-restored-store.md) were closed later: the collector now looks again before it deletes, and members recognise most plain copies.
