Stands

# Whose S3 to be faithful to

## The problem

The front end was written from Amazon's documentation. Users compare stores with public suites, and those disagree
with Amazon in places, and with each other. We had no S3 to ask, so "Amazon" below means its documentation and what
versitygw and other imitations record of it.

## What was done

| source | how | outcome |
| --- | --- | --- |
| ceph/s3-tests | **read, not run**: it could not be installed. 106 checks of our own, in boto3 1.26, covered the doubtful places and its clean-up, for two users | 10 differences mended, 6 left (below) |
| versitygw v1.8.0, `tests/integration` | run against `mayfly up`: the 466 tests of `GetIntTests()` in the groups of operations that we serve | 307 pass; no 500 |
| `@aws-sdk/client-s3` 3.1200 | buffers, streams with five checksums, multipart, ranges, copy, presigning | all read back; a stream in pieces under 8 KiB gets S3's own `InvalidChunkSizeError` |
| 10,000 uneven parts with SHA-256 | a cluster built with a 5 KiB minimum part, boto3, one run on a heavily loaded machine | Complete took 1.3 s; every byte came back from the other gateway |

Of versitygw's 159 other tests, 16 need its admin program and 14 a bucket with Object Lock. The rest mostly want its own
ways (keys as file names, access keys as owners, exact messages, one error before another), a feature that we refuse,
or a difference that docs/guide/s3-compatibility.md lists. Some are small misses of ours: `?uploads` on a key is 501 and not
400, and a few malformed ACLs and chunks are refused with another code than Amazon's.

## A thousand PUTs in a row

Three of ceph/s3-tests were reported to run out of time at 45033b0, on a thousand PUTs in a row. The suite still could not be installed, so **it was not run again**, and its time limit is not known to us.
A script of our own sent such requests with boto3: 1,004 tiny PUTs one after another, then a listing with a delimiter, and a DeleteObjects of 1,001 keys. All four ran at once on two cores, one time, under the profile `aws`.

| | the PUTs |
| --- | --- |
| the lab's object server | 63 s |
| 662a557 | 72 s |
| 45033b0 | 156 s |
| 819ac48d, where a write takes one trip to the bucket | 83 s |

At 868370c7 the same took 81 s, beside 64 on the object server, and the listings and the refusal were right. Neither Debian nor conda-forge had the suite then.

To see that nothing else was lost, 464 of versitygw's integration tests, in the groups of operations that we serve, ran against 45033b0 and 819ac48d. The same 308 pass on both.

## The choice

1. **Amazon everywhere.** Simplest to explain, but fails tests in the most used suite over the spelling of a refusal.
2. **ceph/s3-tests everywhere.** Would change answers that programs act on.
3. **Chosen:** follow ceph/s3-tests where the request is refused either way, or where being lenient loses nothing, and
   list each case. It has a price: 6 of versitygw's tests, which follow Amazon on those refusals, now fail.

Left as they are, though ceph/s3-tests wants otherwise:

- GetObjectAttributes gives a composite checksum without `-N`, as Amazon does. A client may decode it as base64.
- A Complete that names a part twice is refused. Taking the last would drop bytes that the client listed.
- A lifecycle filter with two tests and no `And` is refused, as by Amazon. Rules delete data, so we do not guess.
- An unsigned ListBuckets is refused, and not answered with an empty list.
- Metadata in UTF-8 comes back in UTF-8, not in Latin-1.
- `Expect` with anything but `100-continue` gets 417. net/http answers that before any handler runs.

## Refusals that are spelt differently

| request | Mayfly | Amazon |
| --- | --- | --- |
| too many tags | 400 `InvalidTag` | 400 `BadRequest` |
| a copy range past the end | 400 `InvalidRange` | 400 `InvalidArgument` |
| a `partNumber` past the last part | 400 `InvalidPart` | 416 `InvalidPartNumber` |
| a malformed `x-amz-checksum-*` | 400 `BadDigest` | 400 `InvalidRequest` |
| `X-Amz-Expires` negative, or over a week | 403 `AccessDenied` | 400 `AuthorizationQueryParametersError` |

Smaller differences: a copy keeps its source's `x-amz-website-redirect-location` unless it replaces the metadata. A missing key's 404 says `x-amz-delete-marker: false`, and a PUT says `x-amz-object-size`.
With `encoding-type=url`, the first version of ListObjects escapes only `%` and `+` in the prefix that it echoes. What is not valid HTTP gets a plain 400, 417 or 431, without S3's XML.

## What it found

**10,000 uneven parts with SHA-512 could not be completed**: the record passed the 700 KiB of a command, and the client got
`MetadataTooLarge` after sending everything. Complete now drops the parts' own checksums in that case.
`TestAnUploadOfTenThousandParts` holds both sizes.

A wrong guess, from reading the catalog alone: that an open upload blocks DeleteBucket, which would have broken every
suite's clean-up. The store aborts uploads first.
