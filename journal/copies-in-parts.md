Stands

# A copy in parts borrows its source, and a rename is one command

## The problem

The AWS CLI copies anything over 8 MB in parts, and so `aws s3 mv` and Nextflow's staging do. Each part was read and stored again, although
a CopyObject has always shared its source's bytes. In a trial with real tools, renames were slower than on the bare bucket. The mount needed an atomic rename too.

Everything that keeps bytes alive rests on one rule: **a version has all the blobs of exactly one content.** The count of copies, the releases, what a
gateway has in use, leases, tickets, the sweep's minutes and a backup's pieces are all by content.

## Options

These were weighed on paper. Only the chosen ones were built.

| what a version is | why not |
| --- | --- |
| a list of extents of any contents | It would also make an append free. But every reader, ticket and lease needs several contents, the counts must be by blob, and a part of 5 MiB could keep 5 GiB for good |
| whole blobs of several contents | The same work, and it serves only copies in the source's own parts |
| **as before; a copy shares only if its parts are the whole source** | chosen: no reader changes, and it works at any part size |

| what keeps the source's bytes until the Complete | why not |
| --- | --- |
| nothing | a part that was acknowledged would be lost with its source |
| a share for each part | the last one to go must release all the content's blobs, and 10,000 parts cannot each list 10,000 |
| a hidden version | listings, export, salvage and the count of objects would each have to skip it |
| a field of the upload's record | every part's command reads that, and changing it would cancel the upload's intents |
| **the record of part 0, called the loan** | chosen: checkpoints, backups, salvage, aborts and the count of lost records already deal with parts. The sweep and `fsck` needed a line each |

If the parts are not the whole source, the Complete's gateway stores the borrowed ones, ends the loan, and completes as before. Each step is a commit
that no client can see, so a crash in between loses nothing, and a retry goes on. Ending the loan inside the Complete would make it release three
contents, where the limits of an entry allow for two.

**A range is hashed from memory.** Bytes that are stored again still come from the bucket alone, as they have since before cells had tags. A hash rests on the tags, as a GET does.
The first version reused that path, and so would have read every byte from the bucket.

**Quotas count the loan in full**, and its parts not at all. Counting the parts, as before, would let a user keep a terabyte with a part of one byte. A loan is given only
if there is room for twice the source, so that storing its parts later is not refused.

## What it costs

- **A version keeps its parts' MD5s**, or no copy could be spared its hashing. The record of a 200 MB upload by the CLI grows from 207 bytes to 594.
  A record of their own would have kept lookups small, but needs its own deletion, and would not serve a copy of a copy in other parts.
- An upload that mixes copied parts with others, and is no [append](appends.md), moves the same bytes as before, but at its Complete, and ten parts at a time from one gateway.
  Ranges that were not parts of the source are then read twice.
- A Complete with a loan looks for the bytes first, and is then logged. An intent has room to drop only one content.

## Renames

A rename is a copy and a delete in one command. It is not staged, because a deletion writes a slot that other keys share, which no resolution may do.
So it takes a look and then one entry. Against a staged copy that is a look more for a new key, and an entry less for an overwrite.

The AWS SDKs send a client token with every rename. Receipts last only 2,048 entries, which is 40 s of a busy log, so tokens have a table of fixed size, like the attempts.
AWS's own tools send the source as a bare key, and others as `/BUCKET/KEY`. `BUCKET/KEY` is read as a key: guessing could move the wrong object.

A test of presigned URLs found that version 2 signatures did not cover `?renameObject`, before that was released.

## Measurements

boto3 moves 2 GB that was just uploaded in parts of 8 MiB, through an agent, ten parts at a time. Each build ran three times in turn on 32 quiet cores, and the table has medians. Every ETag was checked.

| parts of the copy | before | after | the bare bucket | read from the bucket, before; after | stored, before; after |
| --- | --- | --- | --- | --- | --- |
| 8 MiB, whose sums are known | 6.35 s | 2.79 s | 3.93 s | 2,003; 0.5 MB | 2,002; 0.2 MB |
| 16 MiB, hashed | 3.47 s | 2.26 s | 3.23 s | 2,002; 0.3 MB | 2,002; 0.1 MB |
| 100 MiB, hashed | not reached | 1.25 s | 2.72 s, in two runs | 207 MB after | 0.0 MB after |

**The goal of half the bucket's time is missed** at 8 and 16 MiB, where the copy takes 0.7 of it. Each part still waits for its entry in the log, and the client has 24 rounds of parts.
With parts of 100 MiB a tenth of the bytes came from the bucket although they were in memory. The reads for hashing had no slack, so ten of them at once were late, and were hedged to the bucket.
They now have a download's slack. A move of 1 GB on four busy cores read 36 and 119 MB from the bucket before, and 8.5, 0.1, 0.1 and 0.1 MB after.

Half of the bucket's time is out of reach in parts of 8 MiB while each part's answer waits for an entry. That takes about 85 ms, and the bucket's own copy of a part 150.
