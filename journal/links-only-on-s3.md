Stands

# Only S3 is linked for writing, or for objects that change

## The problem

At 45033b0 any S3-compatible server could be linked for anything. A third of `internal/linked` worked round the habits of one of them, versitygw, and each patch had bred another.
Three ways to lose data were still open: [a change that the server applies late](bugs/linked-server-applies-a-change-late.md), [a PUT that a proxy holds](bugs/linked-write-held-for-minutes.md), and [old bytes under a new ETag](bugs/linked-sidecar-etag-before-bytes.md).
Worse, a write [dropped its guards](bugs/linked-write-drops-its-guards.md) when a server objected, on any server. Which kind a server was, the gateway took from its `Server` header.

## The options

A review probed four servers. These are its figures:

| | versitygw 1.8 | 1.12 | 1.12 `--sidecar` | SeaweedFS 4.18 | MinIO 2025-01-20 |
| --- | --- | --- | --- | --- | --- |
| conditions honoured | yes | yes | yes | yes | not `If-Match` on a DELETE, or on an absent key |
| a PUT held for 70 s revives a deleted key | yes | yes | yes | yes | no |
| a running Complete lands after an answered abort and delete | 10 of 10 | 10 of 10 | 10 of 10 | 0 | 0 |
| GETs with another version's ETag | 2 of 4,082 | 0 of 4,287 | 739 of 3,601 | 0 of 2,197 | 0 of 1,328 |

| option | why not, or why |
| --- | --- |
| Go on patching | The held PUT cannot be stopped by any request. |
| Probe each server at the start | A probe can refute, but not prove: a race of one in 2,000 passes it. |
| Trust the `Server` header | Any proxy sets it. |
| Hold a lock until the outcome is known | It may never be, which breaks the promised 60 s. |
| Link nothing but S3 | References on a lab's own server are a real use, and need none of the risky parts. |
| Other servers read-only | It keeps the wrong ETag, which needs only an overwrite. |
| **Other servers read-only, under immutable prefixes** | Chosen. With no write and no overwrite, none of the four rows can happen. |

S3 is known by a certificate for one of its own names under the system's authorities (`base/awsendpoint`), or by the operator's `is_s3`. Not every name under `amazonaws.com` will do: customers' code answers at some.
Many images set `SSL_CERT_FILE` to the system's own bundle, so that path does not count as another authority.

Product code fell by about 2,100 lines.

## What stayed, and what went

- **The guards on paths** hold for every link. On another server they also keep `ref/../x` from leaving a prefix.
- **Settling.** An immutable prefix used to spare an object the wait for its second to pass, so a file that was still being copied in could be remembered at half its size. Only S3 is spared that now.
- **Listings** on another server must have a prefix under an immutable one. Filtering a wider page was rejected: a page of the first version of ListObjects that has lost all its keys has no marker to go on from.
- **`moves` and `many_addresses`** went, with the marks by which gateways compared addresses. On S3 a name is one bucket, and elsewhere nothing is written that could stay behind.

## The note of a Complete

A first sketch dropped the note that a Complete leaves in the catalog. That brought in a stale read: a Complete that was admitted before its prefix became immutable can outlast the six minutes in which nothing is remembered.
So the note stays. It used to keep its key from being remembered for ever [if the answer was lost](bugs/linked-lost-complete-keeps-a-key-unremembered.md).

The first try at that ignored the note once ListParts said NoSuchUpload. It was wrong: S3 does not say whether it lists an upload that it is joining.
The note now holds the Complete's `If-Match`. A version with another ETag cannot be replaced by it, whatever S3 is doing. And a Complete that requires its key to be absent, as most do, needs no note, which spares it two commits.

A second reader found a stale read in that. A later Complete with another `If-Match` replaced the note, and if its answer was lost too, the first one's version was remembered.
Such a note now names no version, and so covers all (`TestNoOtherCompleteTakesAwayTheNoteOfOneThatMayBeAtWork`).
