Stands

# Salvage: what a lost entry may cost

## Format 7: salvage never guesses

The sections after this one describe the salvage of formats 2 to 6, which judged the commands after a loss by whatever evidence they held. Each review found a history that it judged wrongly, and three stayed open:
[two mixed histories](bugs/salvage-mixes-two-histories.md), [a refused copy](bugs/salvage-guesses-in-an-older-log.md) and [a refused Complete](bugs/salvage-carries-out-a-refused-complete.md).
No rule could end them, since two histories with different outcomes leave the very same bucket. So the answer needs a third state beside "applied" and "left out".

**The rule.** The log is applied up to its first gap, as a rebuild would. Nothing later is judged. Each key that a later command would change gets a placeholder that refuses reads, and each version that it may have held is kept under
`.salvaged/KEY/`. If the checkpoint is not exact (a part or the manifest is lost), or two histories show anywhere, no entry at all is applied. Forecasts are no longer written, which also spares copies and conditional writes their reads.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Apply plain PUTs after the gap? | No. | Most are certain, but proving it takes the fences, the origins, the horizon and the bucket's incarnation: the old judge. This is the price: a loss early in a long tail puts many keys in doubt. A log of outcomes will make them certain for nothing. |
| Apply only up to the last mark? | No, up to the gap. | A sketch did. It puts the last 250 ms in doubt and proves nothing, since a sync brings the other history's marks with its entries. |
| How is a doubt stored? | As a version with the ETag `in-doubt`. | A record of its own would need a case in every op, listing and count. |
| Its size? | One byte. | The sketch had none. A client that trusts a listing takes such an object for an empty file, and never gets the error. The sketch also gave it the stamp 0, with which an expiry would have deleted its successor. |
| A key whose last command is a delete, with no candidate's bytes left? | Absent. | A placeholder: there is nothing to pick, and a pipeline's clean-up would leave thousands. |
| Where do candidates go? | Into the key's bucket, but never from another owner's. | The sketch followed every copy. A guest who could read one version of the source would have got all of them. |
| When is a bucket ownerless? | If its record is missing, or a command names another incarnation. | The sketch disowned it for any CreateBucket or SetBucket, which clients send all the time. |
| Open uploads? | They end. | A candidate may have their parts, and an Abort would release those. The client gets `NoSuchUpload`. |

The sketch also compared the marks with a guessed manifest, whose hash is unknown, and so reported a foreign entry that was not there.

## The problem

A review of 662a557 lost one entry, accepted the loss, and found objects destroyed whose own entries had all survived. Salvage reported only
a count of refused commands, and `fsck` found nothing wrong.

| the lost entry held | what happened |
| --- | --- |
| a write to another key | A stamp counts commands, so every later stamp was too low. The copy of a move named its source by stamp, and was refused. The delete was not. |
| the first attempt at a part | The second attempt's announcement now succeeded. Its PutPart then released "the earlier attempt", which was itself, and the collector deleted the part. |
| the confirmation of a part | Complete was refused. |

The cause is the same in all three. The log holds requests and not outcomes, and salvage judged them against a state that their senders never saw.

## Options

| option | verdict |
| --- | --- |
| Log each entry's outcomes in a later entry | Exact, except for the last entries. But it is a new format, it adds to every commit, and it does nothing for the logs that exist. Not built. |
| Store every entry twice | One lost object would cost nothing, but it doubles the log's requests, and salvage must still be right when both go. Not built. |
| Apply every command after the loss, whatever its condition | The loser of every race would win. Not built. |
| Work out by how much the stamps have shifted | It mends only the first case, and a stale stamp gives a wrong estimate. Not built. |
| **Take each command as evidence of what its sender saw, and report the rest** | Chosen. It changes no format, and adds no work to a commit. |

## The rules

[`catalog/salvage_judge.go`](../internal/metadata/catalog/salvage_judge.go) has them. After a loss:

- A PUT's condition held if its writer checked it after the loss and nothing has touched the key since.
- A copy, also one that rewrites an object in place, or a change of ACL that names a stamp means the version that its sender had just read.
- Complete needs no record of its upload or its parts, since it carries the whole version. A surviving abort, or a later attempt at a part, still refuses it.
- A bucket that a later command names exists. If its creation is lost, the operator names an owner.
- An expiry of a version from after the loss is refused, because its stamp could match by chance. The collector repeats it.
- [Fences](abandoned-writes.md) are judged as usual. A write that a lost entry could have overtaken is applied and reported, and one that is overtaken now is reported too.
- Void entries stay void. The chain of hashes is followed backwards from the newest mark, where the first version applied them all.

Since [a later review](bugs/salvage-carries-out-what-never-happened.md), a copy or a condition for which there is no such evidence is left out, and [doubtful bytes are kept](bugs/salvage-of-a-lost-move.md).

Every refusal is reported, and so is every command that was applied on a state which a lost entry could have changed.

Bytes have a defence of their own, which does not depend on these rules being right. Salvage throws away the collector's queue, so only the sweep
deletes anything, and it deletes only what the catalog does not name. Salvage lists every blob that a surviving entry names, that no key keeps,
and that the bucket still holds.

## Which checkpoint, when both manifests are lost

The first version took the oldest folder of parts, reasoning that truncation deletes older ones first. But truncation can stop half-way, and a
paused gateway can write an old checkpoint after it. With a store of 40,020 objects:

| beside the right folder, the bucket holds | objects left at 662a557 | now |
| --- | --- | --- |
| the first part of an older checkpoint | 6,869 | 40,020 |
| the third part of an older one | 6,299 | 40,020 |
| a whole older one, with its manifests | 20,010 | 40,020 |
| the first part of a newer one | 40,020 | 40,020 |

Salvage now takes the newest folder that shows itself to be whole: no part is missing, and the last is short. Failing that, it takes the newest behind which the log was truncated.

## A death between a manifest and its copy

The check for lost objects took the missing copy for a loss, wrote a new checkpoint, and raised the alert. Ignoring a missing copy would hide
a real loss, and writing the two in the other order only moves the window. But truncation comes last, so a checkpoint whose own entry is still in the
log is unfinished. The check now finishes such a checkpoint, and says nothing. That costs two more listings in each check.

## What failed

The test makes random histories of 60 entries, with and without races, and drops each entry in turn, alone and with a second. It checks
that every key which differs was written by a lost entry or is in the report, and that every blob is kept or reported. Without races it also
checks that a key differs only if a lost entry wrote it, or a command that read such a key. The suite runs 12 seeds, and 250 passed once.
Eleven rules were removed one at a time. The 12 seeds missed six of those, so `TestSalvageOfShortHistories` was added, and all eleven are caught.

The test found these in the new code:

- Between two gaps, the last entry was taken to have counted. When it was void, it was applied without a word, and the real ones were left out.
  The longest chain is now taken, and its commands are reported if it is short enough to be void.
- Bytes went unreported if their entry was void, or if the lost entry was. They are now reported in every case.
- A lost Complete left its upload open, which kept the bucket's name from being taken again after a delete.
- A lost write had kept a bucket from being deleted, and only a later PUT counted as a sign of that. Now every kind of write does.

## What remains

The first two were mended later, by [keeping doubtful bytes](bugs/salvage-of-a-lost-move.md) and by [forecasts](bugs/salvage-leaves-out-a-right-copy.md). A copy of a version that is itself lost cannot be made.

- A copy, a conditional delete or a conditional Complete that depended on a lost write is judged without it. It is reported, but a move of a key that the lost entry wrote is lost with that write.
- If the lost entry held the copy of a move, the delete still takes effect. The bytes are reported, but there is no command that makes an object of them again.
- The report errs towards saying too much. It lists every copy of an older key, and every refusal, although most were the same the first time.
- Salvage keeps notes in memory on each command since the checkpoint, and makes one listing for each blob that was given up. Neither was measured on a large store.
- The dropped queue is left to the sweep. If it was long, the sweep's brake may stop it and ask for the operator.

A second reader found that a policy which denies `secret/*` let its holder read `.salvaged/secret/k/1`. A candidate is now judged under its key's name as well (`TestAPolicyThatDeniesAKeyDeniesItsSalvagedCandidates`).
