Record

# What was wrong with 20a6b0f, with format 5, and with the fixes that followed?

Testers who had written none of it attacked 20a6b0f on the real programs, and then each fix as it came. Each find has [its own entry](../README.md#bugs-that-are-open), which says whether it is fixed.
The verdicts on changed tests are in [test-changes.md](../test-changes.md), and the recorded runs and the attacks on the core in [promise-checks.md](promise-checks.md).
**No run under load lost data. The losses took an odd key in a linked bucket, a file without an ETag, or a restore of the bucket.**

## Clients and linked buckets, at 20a6b0f

| attack | result |
| --- | --- |
| Odd spellings of linked keys, on versitygw. | **A move from `a/b` to `a//b` [lost the object](../bugs/linked-move-to-another-spelling.md).** A [backslash](../bugs/linked-backslash-hides-a-way-out.md) and a [trailing slash](../bugs/linked-slash-passes-a-policy.md) each passed a protection. |
| Conditions on a file that a program had put there. | **`If-None-Match: *` [replaced it](../bugs/linked-if-none-match-replaces-a-plain-file.md).** |
| Four runs of real clients, with objects of 10 to 299 MB: 88 faults and 2,091 calls. Then all gateways, instances and members were lost, and everything was read back. | Held. |
| Objects of 2 GiB: 2 uploads, 3 copies and 13 downloads, 10 of them beside a fault. 36 cases of linked PUTs of 300 MB. | Held. |
| 75 reads by samtools through an agent, beside 16 faults. | Held. |
| About 240 slow, failing or killed copies and Completes. | No false success. samtools and bcftools exit with 0 when their Complete fails, as they do on any server. |
| 53 kinds of bad input, in 996 requests. | All were refused and changed nothing, but for a storage class or an encryption that a linked bucket itself accepts. |

At f57680c each client of the README was run on clusters with HTTP and with HTTPS, on an own and a linked bucket, and directly, through an agent, and through one with `--trust-local`. **All 144 cases passed.**
They were the AWS CLI 1.45 and 2.9, boto3 1.26 and 1.43, the SDKs for Go and JavaScript, minio-go 7.4.1, rclone, s3cmd, samtools, bcftools, tabix and Snakemake.
Two earlier runs failed in part: two cases because htslib's writer ignores `CURL_CA_BUNDLE`, and five because they began while a rebuild still held linked changes back.

## The operator's tools, at 20a6b0f

| attack | result |
| --- | --- |
| A restore in the guide's order. | **A gateway [exited, and its successor served the earlier state](../bugs/restore-ends-a-gateway-that-knew.md).** |
| Other immutable prefixes, in a rolling restart. | **[Stale reads](../bugs/linked-prefixes-differ-in-a-rollout.md), for good.** |
| `evict` beside a recovery, and with 4,000 pins before a restart. | **The bytes came back**, [in both](../bugs/restore-undoes-an-eviction.md) [cases](../bugs/restart-revives-an-evicted-pin.md). |
| An upgrade from each of four releases, then a rebuild, a new secret and a move. 33 upgrades that were interrupted, and 30 such starts of `mayfly up`. | Held, but for [the dates in a copied bucket](../bugs/copied-bucket-makes-versions-late.md). |
| 61 salvages of three releases' logs, most of them cut short and repeated. | Held. |
| 46 operator's steps under load, with old agents. 17 runs of `fsck` beside batches of deletes. | Held. |

## The fixes

| fix | attack | result |
| --- | --- | --- |
| format 5 | Upgrades under load from 20a6b0f and ced245f. The members, gateways and `fsck` of 20a6b0f on the new store. | Held. They refuse it by name. |
| a Complete or copy looks for its bytes | 256 clients that copy one object; slow listings; 7,663 copies beside collection. | **The crowd swamped the gateway, and slow listings failed a large Complete.** Both came with the fix. |
| a bucket that is put back | A PUT in flight across the restore. | **Lost data**, [as at 20a6b0f](../bugs/write-in-flight-enters-a-restored-bucket.md), and [once more](../bugs/first-write-after-a-snapshot.md) after the first fix. |
| lifecycle rules | 4 to 1,000 rules; 15,000 ListBuckets beside paused members. | Held. Review found a twin, [refused Completes](../bugs/refused-completes-stall-the-log.md). |
| a linked change's deadline, and receipts | Slow but sound PUTs, and a slow disk. 978 repeated Completes and 255 of aborted uploads, beside 18 faults. | **A slow PUT over a delete marker, and a Complete of many parts, could never succeed.** Both came with the fixes, and were mended. No answer was wrong. |
| declared prefixes | A full catalog; a long Complete; an [interrupted declaration](../bugs/linked-interrupted-declaration.md). | **Broke three times.** |
| spellings, and busy keys | 306 moves; about 780 reads and copies of keys that were being written. | Nothing was lost or mixed. A copy from `Done` to `done` was refused, until that was mended. |
| a third clock | Nine mixes of wrong clocks with a late write. | Eight were right, against four at 20a6b0f. With all nodes 5 s fast, a version counted as modified for 3 s too long. |
| marks that hold a time | A copy of a busy store's bucket. An upgrade, checkpoints and salvage. | **One version in a hundred was still late**, until a second fix. |
| readiness, hedges and checkpoints | Eleven kinds of slow or refusing bucket. | Held. With segments of 4 s, one PUT got 503 in one of four runs, and the cause was not found. *Since:* in 2 of 6 more runs, both tries of a small segment met [the limit of 4 s](../bucket-client.md) after which a silent request is given up. |
| a damaged scratch disk | 721 damages under 48 slow downloads. | Held. |
| `evict` | 22 runs beside recovery, refills, pauses and restarts. | Held. For 4,000 pinned objects it took 112 s, against 6.5. |
| a second look for bytes across a rebuild | About 30 runs with a PUT, part or copy in flight; 24 slow uploads. No Complete was among them. | **A part was acknowledged without its bytes**, until a second fix. A write that spans a rebuild at a slow bucket gets 503. |
| calls for a lock are sent again | About 30 runs with members paused, killed or slow. Crowds of batches. | No condition won twice. [The crowd swamps the catalog](../bugs/linked-batches-swamp-the-catalog.md), as at 20a6b0f. |
| a link's `moves`, refused Completes, and notes | A rollout and a move back; 40 races of 18 conditional Completes; 205 doubled Completes across kills and a rebuild. | Held. |

In 4 of 15 runs that paused one member at a time, writes stalled for 4 to 7 s, and in two of those some got 503. Two clusters stalled in the same second, so the shared machine is suspected, but that is not proven. Six further runs stayed under 2.3 s. *Since:* it was [a bug](../bugs/resumed-member-is-flooded.md).
The second fix of the marks, the copy of a linked part, and the six minutes after a change of prefixes were only read.

## Leads that were followed later

- A move to a bucket without encryption [kept the objects' claims](../bugs/move-keeps-a-claim-of-encryption.md).
- The look for the segments of a Complete of 1 TiB or more [can be silent for over 30 s](../bugs/slow-listings-fail-completes.md).
- Two large Completes [kept small copies out](../bugs/large-completes-keep-small-copies-out.md) at a slow bucket.
- In two floods of 96 clients that repeated a refused Complete of an upload with 10,000 parts, on three busy cores, 7 of 620 got 503 instead of 412. Each reads all the parts' records, and in the six refusals that were looked at, a read of the catalog had timed out. None succeeded, and another user's PUTs all did.

## Leads that nobody followed

- versitygw with `--sidecar` or `--default-etag`, and symbolic links as a second name of a linked file.
- With versitygw's `--data-integrity-etag`, the repeat of a successful Complete gets NoSuchUpload. It has [since been fixed](../bugs/linked-repeat-with-checksum-etags.md).
- A copy into a linked bucket drops `x-amz-website-redirect-location`. It has [since been fixed](../bugs/linked-copy-drops-the-redirect.md).
- A paused member that hears old dates from the gateways while a clock is wrong.
- Revoking a key in the middle of a download, beside faults; rotating certificates; `salvage --created-by`.
- At 0.6 s for a trip to the catalog, a linked PUT took 5.8 s, against 3.4 s at 20a6b0f, in one run each.
