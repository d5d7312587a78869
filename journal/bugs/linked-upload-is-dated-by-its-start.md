# `If-Unmodified-Since` mixed two versions of a linked key, if the later was uploaded in parts

**State:** settled by [one rule for dates](../one-rule-for-dates.md): a date names no version, so two may be told with one. The wait before an upload, and its test, are gone. **Found by:** two testers who did not write the code, with a proxy that dates as S3 does.

**How it showed.** With no fault. A placeholder was written, and an upload begun in the same second. A reader took the placeholder's first bytes and its date. After the Complete, it got the rest from the new version.

**Cause.** [The earlier fix](linked-unmodified-since.md) rests on a version's showing within 0.2 s of its date. S3 dates an upload in parts by its start. The lab's server dated it at Complete, and so hid this.

**Fix.** No condition passes on the own date of a version whose ETag shows parts (`Version.DatedByStart`). A read, a copy or a delete that depends on it gets 501, as for any other date that proves nothing.
A conditional GetObjectAttributes no longer takes equal dates for one such version. Under an immutable prefix nothing is replaced, so the date counts. The lab's server dates by the start.

| option | verdict |
| --- | --- |
| 412 | It says that the object has changed, which is mostly false, and the guide has a client read the date again after it. |
| Record which version each date was told for | A commit to the log for each first read or listing of an object, kept for good. It misses dates from the bucket itself. |
| Tell another date than the bucket's | Gateways would have to agree on it, which is the same record. |

Reads and listings still tell the bucket's dates, so two versions can be told with one. That [also happens](overlapping-linked-reads-share-a-date.md) if both of one second's versions were seen and a later one has replaced them. No condition passes in either case.

**Why that cannot be fixed.** The bucket itself gives both versions the date d, and Mayfly told d for the first before the second existed. For the second it can do one of three things:

1. Tell d, as S3 does.
2. Tell another date. That is a date which the object does not have: a sync that compares Mayfly's listing with the bucket's sees a change for ever, and the date fails as a condition at the bucket.
   It also needs a record of each date that was ever told, since by then the bucket shows no trace of the first version.
3. Tell none, which fails `aws s3 cp` and most other clients.

Nor can Mayfly keep the two from arising, since both may be written directly. So it does the first, and lets no condition pass on d.

**Checked** by a tester of links, who wrote none of this. No fix is possible beside direct writers. For Mayfly's own writes, CreateMultipartUpload could hold the key's lock through its second, at about 2 s for each upload. That is not built, and the tester would leave it.

**For writes that follow each other** it is fixed without a lock: CreateMultipartUpload first looks at its key, and waits for that version's second to end (`StateBefore`). That is the placeholder's case.
It costs each upload one more trip before it begins, and up to 1 s if its key has just been written. `TestALinkedUploadIsNotBegunInTheSecondOfItsKeysVersion` fails without it.

The lock would add only Mayfly's writes that overlap, and was rejected by reasoning. Uploads of one key would need a second each, so the fifth of five at once would stall for over the promised 3 s, and the seventeenth be refused.
A gateway that died in that second would lock the key for 45 s.

CreateMultipartUpload could instead wait for its own second to end, look at the key, and begin anew if that has a version of this second. That needs no lock, and covers a direct PUT too. It was rejected by reasoning as well.
Every upload would wait up to 1.2 s more, and one of a key that is written each second would never begin. Two uploads that begin in one second, and any that is begun directly, would still share their dates.

**Cost.** Such clients must use `If-Match`. A conditional GetObjectAttributes takes one more HEAD.

**Tests.** `TestNoConditionPassesOnTheDateOfALinkedUploadInParts` in `internal/s3api` and `TestAnUploadInPartsIsDatedByItsStart` in `lab/fakes3` fail without the fixes.
`TestALinkedUploadInPartsIsToldWithTheBucketsDateThoughTheVersionBeforeHadIt` shows one date for two versions, on which no condition passes.
