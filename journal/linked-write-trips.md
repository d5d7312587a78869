Stands

# The trips of a linked write

## The problem

A linked PUT of 1 kB took five times as long as the bucket's own. It made its trips one after the other: a HEAD for its condition, the commit of its record in the log, which was itself three trips, and the PUT.
An upload in parts paid for the commit with each part and again with its Complete. The goal was one short trip more than the bucket's own, 55 ms, with the lock and the condition kept.

## What each change gained

`mayfly bench writes --rows linked --ways gateways`, profile `aws`, on four cores of a busy machine. One run each, of 102, 30 and 18 writes; the last has twice as many. The figures are p50/p99 in ms.

| | 1 kB | 10 MB | 10 to 64 MB by the CLI |
| --- | --- | --- | --- |
| the bucket's own, over these runs | 55–60 / 81–83 | 162–173 / 192–197 | 265–286 / 316–323 |
| before | 273 / 361 | 331 / 398 | 778 / 1,028 |
| the record is committed beside the bucket's requests, and an upload's first HEAD runs beside its POST | 153 / 182 | 228 / 260 | 577 / 733 |
| a part without a checksum no longer asks for its upload's algorithm | 154 / 176 | 225 / 285 | 502 / 636 |
| a commit takes one trip where the store's bucket is S3 (not a change of links) | 121 / 159 | 232 / 276 | 393 / 500 |
| a Complete of a key that was absent at the start sends no HEAD | 122 / 164 | 233 / 272 | 353 / 451 |

That is 64, 63 and 81 ms more than the bucket's own in the last run, so the goal is missed by 9, 8 and 26 ms. The rest was not broken down. It has the lock's calls to the catalog, and the wait for the slower of two trips that run side by side.

## Why the record may come late

The record refuses an earlier attempt of the same call, or a request that was signed earlier. Either can undo this change only from behind it in the key's line, or by arriving after its answer.
So the record must be in the log before the lock is released and the client is answered, and no sooner. The look for a later attempt used to be part of the commit. It is now one read of the catalog, at the front of the line.

The price: if the log fails just then, a write gets 503 although the linked bucket has applied it. The promises allow that for any write that fails.

## Not done

- **No HEAD for a small PUT.** Trying `If-None-Match: *` first would leave a new key almost no extra time, but cost every overwrite a third trip and a second PUT's fee. A Complete can guess, since its upload's start has looked.
- **An upload in parts over an existing object** still makes three more commits in turn, for the notes of its start and of its Complete. With three trips to a commit, its start took 139 ms and its Complete 345.
- **No checksum on a part whose client gave none.** It would be the very request that the client made, but a body that is damaged on its way would pass. It gets a CRC32. We believe, but could not try, that S3 refuses a part without its upload's own algorithm either way.
