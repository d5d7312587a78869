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

## Not built: letting s3fs make a file shorter

s3fs-fuse shortens a large file by copying its start onto itself, in parts that name no ETag, and gets 412. [The guard](bugs/copy-in-parts-joins-versions.md) cannot tell that from an old CLI that
changes a file's metadata after a longer version has replaced the one that it measured. Both send the same requests, and the second would destroy the new version's end.

| option | why it was not landed |
| --- | --- |
| Allow it if the key has only ever held this version, as for a copy to another key | It is one condition in `copiedRange`. But it allows one truncation in a key's life, and none on a link. And after a restore the client may have measured a version that the store has forgotten, which here would destroy the only copy. |
| Allow it if the same access key wrote or read this version | Tasks share a key. The guard's own test is such a story. |
| Go by the `User-Agent` | s3fs too may have opened an earlier version. |
| Keep the sizes of a key's earlier versions, and refuse only a cut to one of those | The most promising. A copy that means the whole object always ends at a size that it saw, so any other length is meant as a cut. It needs a filter in each version, a rule for deleted keys, and a note for links, whose history Mayfly does not see. It still lets a deliberate cut hit a version that its client did not see, as `truncate` does on a file system. |

## Not built: believing a slow clock by its numbered attempts

A client whose clock is a minute behind is refused while it shares a key and an object with a prompt one, unless it repeats on one connection. The idea was to keep the proof of a steady lag by the call's id, and not by the connection.

That lets late writes through. Take a client with a right clock behind a queue of a minute. It sends four attempts, gives each up, and then deletes the key by another way. The gateway gets attempts 1 to 4, each a minute late, on
new connections that look alive. Those are the very requests of the slow client, so a rule that admits one revives the other's key. It is [the earlier argument](bugs/slightly-slow-clock-is-refused.md) with a longer lag.

A sound rule needs evidence that an attempt was signed after its client had heard our refusal. A number is none. Two candidates remain, and neither was tried: the `ttl` that some SDKs compute from the `Date` of our last answer,
and a 403 `RequestTimeTooSkewed`, after which some SDKs correct their clocks, but others give up.
