Stands

# CORS rules are read afresh, and a storage class is a label

## The problem

A genome browser in a page could not read a presigned URL, since every preflight was refused. Nextflow's `storageClass` goes with every write, and any class but `STANDARD` got 501.
Nothing here was timed. The options were weighed by reasoning, and only the chosen ones were built.

## CORS

The rules are a field of the bucket's record, so checkpoints, backups and salvage carry them with no code of their own. Salvage keeps them, though it drops ACLs: a rule gives no rights.

| where a gateway finds an own bucket's rules | outcome |
| --- | --- |
| In its cache of buckets | Rejected. A read checks only the bucket's incarnation, so another gateway's change would never be seen. And 10,000 buckets of 64 KiB are 640 MB. |
| In a cache with a lifetime | Rejected. A user would set a rule, reload the page, and fail. A stranger who makes up names would pass the cache anyway. |
| In the catalog, for each request that has an `Origin` | Chosen. It costs a page one more read of the catalog, and other clients nothing. |

A preflight has no signature, so a stranger can now cause a read of the catalog. A gateway runs four of those at once. A flood of them can delay preflights, but no signed request waits for those turns.

A link has its bucket's own rules, as it has its other settings. A field in the links file was rejected, since the same page would then work through Mayfly and fail on S3, or the reverse.
A gateway asks once in 5 s at most, so that strangers cannot run up the bucket's bill, and keeps the last rules while the bucket is silent.

versitygw has a matcher, but it lies in that project's package `auth`, and only its errors are linked in today. Ours is 40 lines.

## Storage classes

A tiny object lives in the catalog, and a copy shares its source's bytes, so a class cannot follow an object into the bucket. It is kept as a label, and the guide says so.
`GLACIER` and `DEEP_ARCHIVE` stay refused: their users expect a far lower price, and a restore.

Among the object's headers the class would have needed no new field. But a listing reads only the start of a record, which ends before the headers. So it is a field of that start, and costs each record one byte.
