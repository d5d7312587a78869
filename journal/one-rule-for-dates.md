Stands

# One rule for dates

## The problem

Mayfly had promised that a key's date never goes back, and that a date names one version. S3 promises neither, and HTTP's whole seconds cannot carry both.
Each attempt to keep them had left a wrong answer behind:

| what kept the promise | the wrong answer that it left |
| --- | --- |
| `Redate` moved a version that shared its second on to the next | [A sync missed an edit of that second](bugs/moved-date-hides-an-edit.md). |
| A version was dated no earlier than the one before | [One leap of the bucket's clock dated all later versions ahead](bugs/short-leap-of-the-buckets-clock.md), and a sync missed their edits. |
| An upload in parts was dated by its Complete | [A sync never sent an edit that was made during the upload](bugs/upload-is-dated-by-its-complete.md). |
| Linked reads, listings, copies and uploads waited up to 1.2 s for a second to end | [Uploads in parts](bugs/linked-upload-is-dated-by-its-start.md) and [reads that overlap](bugs/overlapping-linked-reads-share-a-date.md) shared dates all the same. |

The first two entries argue that no fix keeps every promise. So a promise had to go.

## The rule

As on S3, a date is the bucket's clock in whole seconds, and an upload in parts is dated by its start. It is never moved or waited for, can go back, and names no version.
What stays is that no condition takes one version for another (`object/date.go`). Where a date could mean two, `If-Modified-Since` and `If-Range` get the object, and other conditions 501.

A version's record has two new times. `Completed` is that of its Complete, from which it expires. `Rival` is the latest date that an earlier version of its key may have had, if that is not before its own.
A linked version outside an immutable prefix has the end of time as its `Rival`, so one function judges both kinds of bucket.

## The options

These were weighed on paper, unless a row says otherwise.

| question | options | choice |
| --- | --- | --- |
| What does a version keep of earlier dates? | A flag for "my date is shared"; all dates; the latest | **The latest.** After a leap ahead, a flag would let the key's third version reach the first one's date unmarked. A list grows without bound. The price is doubt about every date between a version's own and its `Rival`. |
| What does a deleted key keep? | One date for its whole slot, as before; a date for each of the slot's four names | **One for each name**, and one for all that the slot has forgotten. Dates by the start lie in the past, and no `Redate` clears a needless doubt now. By calculation, at 100 deletes a second an upload of 30 s would meet a later date in its slot about every second time. With names it takes five deletes in the slot, which is one time in 1,000. |
| Is an upload `First` since its start? | Keep the log's position in the upload's record; count only from the Complete | **From the Complete.** It needs no field. A client's own time that falls within the upload is doubted. |
| Who judges a copy's dates? | The gateway, in a loop that pinned a stamp; the catalog | **The catalog.** The loop dated from when old logs were replayed as commands. The log holds outcomes now. |
| What is a write told that gives way to a later one? | A second before its successor's date, as before; its own | **A date before its successor's.** Its own was built first, as the successor's `Rival`. `TestAnAbandonedWriteUndoesNoLaterOne` failed for that, rightly: a write that was given up put an acknowledged version's date in doubt for good. No reader ever sees the date that gives way. |
| What is a linked copy told whose object is replaced before its HEAD? | A made-up earlier date, as before; none; the `Date` of the bucket's answer | **That `Date`**, since some clients need one. |
| Does `Clock.Steady` stay? | It is a second rule; but without it a leap dates a running gateway's writes ahead, as on S3 | **It stays.** It moves no date, and only decides which of the bucket's readings to believe. |

A copy with `x-amz-copy-source-if-modified-since` and its source's own, shared date goes ahead, as it did. With a later time that is in doubt it gets 501, as it did.

## What else took a date for a version

- A conditional GetObjectAttributes on a link matched its answer to a HEAD by their dates. It now sends `If-Match`, and looks again afterwards.
- The header of expiry after a copy matched the version by its ETag and second. It now compares the millisecond of the write.
- A rebuild that watches the bucket for signs of life compared objects by their dates. It now compares their ETags too.
- The checker and the recorder demanded that dates never go back. They now demand that each is by the bucket's clock.

The agent, the caches, the fences, salvage and export were read, and do not: they go by contents, stamps and ETags. A linked object's id has its date only beside its ETag, size and version id, and a young one is never kept.
`backup --trust-target` compares the target's own dates, to see which segments were overwritten since the last run. That is what the flag trusts.

## What it costs

- A version's record has 2 bytes more, and 7 for an upload in parts.
- The holder of a key's second version in one second cannot go on by date. It needs the ETag.
- `If-Unmodified-Since`, and a delete by date, never pass on a link outside an immutable prefix.
- An agent's read of a linked object that is under 2 s old is passed on as one GET. It used to wait for the second to end, and then [come from memory](linked-plans.md). So a crowd that reads such an object at once now loads its bucket. That was not measured.
- A linked listing is passed on as it comes, and no longer by way of the scratch disk. If the bucket breaks it off, the client's connection breaks too, where it got 503.
- `mayfly expire` previews by a listing, which shows no `Completed`. It can count an upload in parts as due early, by as long as the upload took. The rule itself is exact.

A linked HEAD, GET or listing of a fresh object no longer waits, and costs the bucket one or two requests fewer (`TestNoLinkedRequestWaitsForADate`).

## Immutable prefixes

A read that asks the bucket nothing cannot know that [tags or a storage class have changed](bugs/remembered-headers-grow-old.md). So the declaration now covers those and the lifecycle. The renewal stays, and bounds a breach at two minutes.
Under such a prefix a version's own date names it, so `If-Modified-Since` now gets 304 there. A later time stays in doubt, since the object may have been replaced before the prefix was declared.
