Stands

# Sweeps by the minute, and scans in pieces

## The problem

A sweep listed every segment: 48 million requests, or $240, at a billion objects of 200 MB (arithmetic). Beyond 64 million blobs its filter was full, and hid every orphan.
Expiry scanned all that its rules covered every 20 s, from one snapshot. `fsck` held 200 bytes for every blob. Any of these could land on the leader.

## The options for the sweep

| option | verdict |
| --- | --- |
| Spans of the log in segments' keys, with a short-lived record of each committed blob | It needs no scan. But then *no record* means *delete*, and every way into the catalog must write one: migration, salvage, a rebuild's verdicts. An old random id must never pass for a new one, and the id has no bits left for a mark. A slip loses data. Not built. |
| Only pace the full sweep by the writes | No new format. But a pass still costs $240, and an orphan stays for weeks. |
| **The minute in the content's id, as a hint** | **Chosen.** It only narrows the search for suspects. Condemning and acquitting are as before, so a wrong clock or an old id can only delay a deletion. |

A store of up to 256,000 segments is swept whole, as before, which takes no more requests. A larger one is swept once there has been a command for every 100 objects, or daily if there has been any.
That sweep lists the minutes since the last; every second one looks twice as far back, and so on, up to everything every 45 days. `TestALargeStoreIsSweptAsItIsWritten` plays those days:
a segment is listed at most 20 times on average, which costs 2 % of its PUT.

## The other scans

| scan | now |
| --- | --- |
| expiry, and the search for holes | pieces of 40,000 records, each from a new snapshot. Rules that cover 500,000 objects run once a day |
| `fsck`'s comparison | pieces of a million records, each at its own entry |
| `fsck`'s audit | some minutes at a time, up to 8 million blobs. Each piece scans the catalog three times |
| the sweep, the search for holes, `CheckNotPutBack` | [the member filters each page](../internal/metadata/catalog/sift.go), and sends only recent versions. The last two take each page from a new snapshot |
| salvage's count of copies | 16 million contents at a time |
| a repair | uploads the new and the hurt tables |
| all of them | on a follower, while the gateway reaches one |

## What is left

- **A follower still reads every record for a sweep**, in pages of one snapshot, and once more if there are suspects. The pacing makes that 100 to 200 records a command.
  Pieces from several snapshots could be made safe if a copy noted that it names a condemned blob. But the count that shows a lost record needs one snapshot anyway, and it guards against deleting live bytes.
  An index by content, as a hint, would skip only the sweeps without suspects, and a large store has few of those.
- A sweep whose minutes hold over 64 million blobs takes a random piece of them. So in a very large store, an orphan that appears weeks after its id was drawn may stay for long. `fsck` reports it.
- The filter that spares a silent gateway's reads still covers all blobs. When it is full, [only later minutes are collected](bugs/full-filter-stops-all-collection.md) until that gateway is known to be dead.
- When an entry is lost with its copy, a follower reads every version to find the recent ones, and writes are refused meanwhile.
