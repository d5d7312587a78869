Stands

# Quotas

## The problem

Nothing capped what a team stores. The catalog knew only the whole store's objects and bytes, so even showing one bucket's took a scan.

## The options

Only the chosen ones were built, so the others are reasoned.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who counts? | The judge, in a record for each bucket and owner, in the same entry as the change. Rebuilds, backups and checkpoints then need no code for it. | Gateways that poll a scan, as MinIO does: a burst of 6 GB/s overshoots by terabytes, and the scan grows with the store. |
| Where is the limit? | In that record, set by `mayfly quota`. | In the users file: gateways differ while it is rolled out, buckets are not in it, and a backup would not carry it. |
| When is a staged write counted? | When it is settled. While it is open, the judge keeps its room free, in memory. | At once, and undone on cancellation: migration, salvage and the rebuild would all have to undo it too. With no reservation, all writers that are staged together pass. |
| What does a copy count? | Its whole size, as on S3. | Only shared bytes: deleting the original would then move them to another user's account, perhaps past its quota. |
| Who refuses a large body early? | The judge, through an op that changes nothing. A gateway asks only if the accounts that it reads leave no room. | The gateway alone: those accounts lack the writes of the last 200 ms, so a PUT just after a smaller overwrite would be refused wrongly. |
| The error? | 403 `QuotaExceeded`, as Ceph answers. | 507, as for a full disk: some clients retry every 5xx. |

A bucket's quota stays with its name, or its owner could shed it by making the bucket anew.

## What it costs

An entry has two more records for each bucket in it, of about 20 bytes each. A gateway reads a bucket's accounts before each body of 1 MiB or more; below 16 MiB only once a second, while no quota applies. That second first held for any size, and the end-to-end test then saw a whole body of 100 MiB sent.
Near the limit such a write takes one more commit.

## Limits

- A write that is under way holds its room, for up to 4 s if its gateway dies. So another may be refused although the first then fails.
- An upload in parts that replaces an object needs room for both until it completes.
- An agent may have taken in a body before its gateway refuses it.
