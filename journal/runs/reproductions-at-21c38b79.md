Record

# The outside reproductions at 21c38b79

All of them were run, 14 at a time, on a busy machine, but for the two that need 25 GB of disk each. 235 of 239 held.

| case | what happened | afterwards |
| --- | --- | --- |
| `linked-copy-tells-an-early-date` | A condition by date got 501. | That is [the rule for dates](../one-rule-for-dates.md). |
| `killed-leader-leaves-half-an-entry` | It could not make a large entry, since a lone batch yielded to the PUT before it. | [Mended](../leaders-queue.md#one-batch-by-itself), and it held once. |
| `tail-of-a-hot-object-stays-in-the-bucket` | The tail never came back whole. b4d63ebe held beside it, and so did the parent of 0b09e990. | [Mended](../cold-reads.md#a-full-fleet-waits-for-a-second-read), and it held twice. |
| `salvage-refuses-a-damaged-part` | After a salvage beside running members, which did not complain, some keys got 503. | It then held in three runs of the same build, and in two of b4d63ebe. It was [traced and mended](../bugs/salvage-ends-before-the-members-notice.md) later. |
