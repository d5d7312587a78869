# A store that 62376a93 had salvaged, or a backup of one, could lose the source of an open copy

**State:** fixed. **Found by:** a tester of [the fix that taught `fsck` to recount](counts-stay-wrong.md), on the real programs.

**How it showed.** This release opened a backup that 62376a93 had made after a salvage. An Abort of an open copy then took its source's segments, and GET gave 503.

**Cause.** [That salvage had not counted loans](loans-were-not-counted.md). Only `fsck --repair` recounted, and the collector believed every release.

**Fix.** When the collector first has something to delete, it asks the bucket whether the store has a salvage or a restore on record, or did not begin with entry 1. If so, it recounts the store, and commits the differences until a count finds none.
Releases up to that moment are compared with the records, and one whose blob is still named is dropped without a delete. The blob's last holder releases it again.
A note in the catalog keeps the outcome, under a hash of the store's id and its restores. So a return to 62376a93, and a salvage or a backup by that, is recounted too.

| option that lost | why |
| --- | --- |
| compare every release with the records, always | Nothing indexes versions by content, so each collection would scan the catalog. |
| recount at every rebuild | A rolling upgrade has none, and the store would be down for as long as the count takes. |
| recount every store once | A store that began empty and was never salvaged has no known cause for a wrong count of copies, and a large one would collect nothing meanwhile. |
| only recount | A release that was queued before the recount would still have been carried out. |

**Cost.** Two listings after each rebuild. In such a store, garbage waits for the recount: a few scans of the catalog, and one more for every two million objects, in 32 MiB of the gateway's memory.
If a count is wrong while the leader is of 62376a93, or the catalog has lost records, nothing is collected, and `mayfly status` shows `garbage-stays`. A gateway of 62376a93 that collects during the upgrade still believes the count.

**Test.** `TestACountThatASalvageLeftWrongTakesNoBytes` in `gc` fails without the fix.
