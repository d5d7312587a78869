Stands

# The S3 front end

## The problem

Every byte of the main job passes through it, and so does every decision on who may read genomic data. It has to be
faithful to Amazon, add nothing to a GET, and never commit a body that is not what its sender signed. The plan was to
write none of it: versitygw v1.8.0 as a library, behind a thin adapter.

## Option 1: versitygw's whole server (tried, dropped)

Commit `eada5b8` runs it over a backend that discards what it is given:
`git checkout eada5b8 && go test -v ./internal/s3api/trial`.

| what we need | what it did | could an adapter or a middleware mend it? |
| --- | --- | --- |
| a signed `aws-chunked` body is what was signed | its chunk reader, given a chunk with a **made-up signature** and no closing chunk, returned the bytes and a clean EOF | only by parsing the chunks ourselves: the length is right and there is no error to see |
| a refused upload reads its 503 | 20 of 20 refused 64 MiB PUTs ended in a reset while the client was still sending | yes, by reading the whole body first |
| refuse before the body is sent | `100 Continue` to an unsigned 1 GB PUT, before any handler had run | no option reaches it |
| any UTF-8 key | `../x` and `a/../../b`: 400, with the error code `400` | by disguising keys, after checking the signature ourselves |
| boto3's default presigned URLs | Version 2: `InvalidRequest` | by checking them ourselves |
| strangers cost nothing | 2 backend lookups for an unsigned GET | yes |
| a listener of our own, and TLS | it takes only addresses, and its certificate type is internal (read, not run) | by a proxy or by reflection |

The first row decided it. With that and the two rows on signatures mended in front, we would own authentication and
body framing anyway, and keep a router that links 60 modules, does not notice a hang-up, and buffers bodies we would
have to cap.

A wrong guess: that its SHA-256, computed in line, would slow a PUT. It made no difference (731–750 MB/s signed,
701–746 unsigned), because MD5 on a goroutine beside it is slower still. Speed was no reason to leave.

## Option 2: net/http, with versitygw's error catalogue (chosen)

We keep `versitygw/s3err`, which has Amazon's codes, messages and extra XML fields and needs no other part of the
server. We own routing, both signature versions, `aws-chunked` and the XML. That is the cost: about 4,500 lines, where
an adapter would have been perhaps a third of it, and parsers that are ours to get right. So signatures and chunks are
tested against the worked examples in Amazon's documentation, the forged chunk is a test case, and four fuzz targets
cover the parsers.

## What a GET costs

`go test ./internal/s3api -run '^$' -bench Get`, nine runs, median (range), in ms. The machine was heavily loaded by
other work, so only the comparison means anything. The catalog is in memory and the stream is canned.

| size | a bare net/http handler | the front end |
| --- | --- | --- |
| 1 MiB | 0.56 (0.46–0.68) | 0.65 (0.56–0.86) |
| 10 MiB | 4.90 (4.47–5.05) | 4.94 (4.64–5.52) |
| 200 MiB | 87.9 (83.9–93.9) | 88.1 (78.7–100.4) |

**One catalog read, and no stale decision.** The obvious cache of bucket records would let a former owner, or a revoked
grantee, in. So the cache is used for one thing only: admitting the bucket's owner. The owner is fixed for an
incarnation of a bucket, and the store checks the incarnation in the same read as the key. Anyone else, and every
refusal, pays a second read. `TestAHotReadCostsOneCatalogRead` and `TestACachedBucketNeverDecidesWrongly` hold both ends.

**Stalls.** A deadline on each write would drop a client that is merely slow, since writes are megabytes. The
connection instead looks every 3 s at whether anything went out, and gives up after ten empty looks.
([Later](slow-clients.md) it became every 30 s.)

## What a PUT costs

awscli sends a SHA-256, and the ETag needs an MD5. `go test ./internal/s3api/payload -run '^$' -bench Receive -count 3`:

| hashing | MB/s |
| --- | --- |
| both in line | 466–469 |
| each on its own goroutine, fed with copies | 716–732 |

That is MD5's own speed, and so the ceiling for one PUT stream; parts in parallel go past it. The first version kept
a ring of 1 MiB for each upload, also while it waited for admission. Blocks now go back to a pool as soon as they are hashed.

We add no CRC64NVME to objects that came without a checksum, as Amazon does: current SDKs would recompute it on every
download, on the main job's clock.

## On a real cluster

`mayfly up --instance-memory 256MiB --max-instances 28 --gateway-cache 0`, boto3, on the same loaded machine:

- Copying a 2.1 GB object took 76 ms, and deleting the copy 89 ms (medians of 15). The 30 calls put 2,370 bytes in the bucket.
- An open-ended range of it, abandoned after 64 KiB, drew 0.3 to 0.8 MB from instances (3 tries).
- With the bucket throttled, and then cut, 80 of 80 refused 30 MiB PUTs got their 503. None saw a reset.

## What real clients and fuzzing found

- boto3 1.26 signs Version 2 over `/bucket/key?uploads?uploads`. We accept that spelling too.
- The Go SDK signs a tab inside a header as it is; other signers collapse it to a space. We accept both.
- `encoding/xml`, told of a namespace, wrote `<ChecksumSHA1 xmlns="">`, outside it.
- `aws s3 sync` uploads a file again if it was made in the same second as its upload. That looked like our bug, but
  S3's times are whole seconds as well, so the test now uses older files.

## Not done

Nothing was compared with S3 itself. [s3-conformance.md](s3-conformance.md) tells how it fares with public suites.
