Stands

# The members' note of the store's history

**The problem.** Members emptied their directories at each start. If all nodes restarted while the bucket was empty (a disk that was not mounted) or put back,
they opened a new store or served the earlier state. Acknowledged objects then gave `NoSuchBucket` or `NoSuchKey`, and new writes were acknowledged. Both were reproduced at 45033b0.
Such a bucket equals one that is really new or really that old, so the evidence must come from outside it.

**The choice.** Each member keeps one file, `history`: the store's id, and the number and hash of the last entry that it saw applied, under a CRC. It is synced twice a second while the
log moves, and [continued by a second file](bugs/members-forget-their-last-moment.md). Members tell their notes in their status. Package `lineage` has the rules.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where is the store's id checked? | Before an epoch record is written. | In the rebuild: by then a new store has been founded in the wrong bucket, and gateways have bound themselves to it. The price is that no etcd runs, so `status` can only point to the members' logs. |
| Where is the entry checked? | In the replay, before it closes the log's end. It costs no request, and the reason reaches `status`. | A look for that one entry: it passes a log with a gap before the entry. |
| Does a member that objects exit? | No, it waits. | If it left, the two without a note would go ahead. For the same reason its fellows remember its note while it is silent. |
| And one that finds a catalog serving without its entry? | It keeps the note, and exits with the reason. | Stopping that catalog: it may have acknowledged writes of its own by then, and only the operator can choose between two histories. |
| How is a note given up? | `mayfly restore` or `salvage` leaves an object under `epochs/`. A note lists those that it knows, and one that it does not know voids it, [once](bugs/old-restore-admits-another-store.md). | Deleting the files: an old disk would bring its note back, as a false alarm. A flag on the members: it gets left on, as `--old-catalog-stopped` does under `mayfly up`. A date: it needs clocks. A counter: a bucket that was put back has lost it. |

**What it cannot see.** Anything, if every disk is lost. That is on [the page of limits](../docs/limits.md).
At first it also missed [a bucket that had gone another way](bugs/members-believe-a-forked-bucket.md).

**A wrong first draft.** It read the head and then the restores. A member that is paused between the two would write a note of the abandoned history that already knows the restore, and so is never void.
