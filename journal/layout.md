Stands

# Folders and words

A newcomer met over thirty flat folders under `internal/`, and a private vocabulary in which some words had five meanings. The state machine
that places chunks imported the AWS SDK, only because the types of its answers were declared in the data path.

So the folders were grouped by the system's parts, those types moved to package `fleet`, and the words were changed. Behaviour was not:
the renaming was done on the type-checked program, and every identifier was checked to mean the same declaration afterwards.
`test/imports` now keeps the decisions free of the network and the SDK.

Paths and links in this journal were rewritten too, so a command that is given for an earlier commit may need the old path.

| package before | now, under `internal/` or `lab/` |
| --- | --- |
| tier, race | `datapath`, `datapath/hedge` |
| keeper, tenure | `fleet/directory`, `fleet/ownership` |
| member, garbage | `metadata/etcdnode`, `metadata/gc` |
| roster, peer | `cluster/membership`, `cluster/rpc` |
| scheduler, objectserver | `fakelambda`, `fakes3`; the commands keep their names |

The entries keep the words of their time:

| word before | now |
| --- | --- |
| charter, life | epoch record, incarnation |
| legacy | handoff |
| on trial, proven, haunt, hearsay | probation, protected, add a ghost, from an inventory |
| pulse, grudge, bedtime, weather | stall detector, failure TTL, sleep time, active faults |
| window | retention, and the flow control of TCP and HTTP/2. The others are read-ahead, the upload limit, a batch, a period and a command's life |
| claim | in the product, only of shards and slots. Turns are reserved, pieces requested, entries created and epochs recorded |
| pin | only the operator's. What a read keeps from the collector is in use |
| patience | a timeout, a hedge delay or a silence limit |
| the guard's look, lookout, eyes, astray | check, store checker, its client, misrouted |
| footing, resting on; trail | `commitlog.BytesCheck`; `continuity.Checker` |
| an entry lands | it is stored, and then published |
| fellow, heir | peer, successor |
| shift, landings, purse | wake period, invocation history, budget balance |
| demerits, pardon | penalty, boost |
| headcount, roll, reserve; brake, acquit | contents in use, candidates, reservation; `spareIfImplausible`, `spareCommitted` |
| hearing | prepared command |

Names that are stored or sent did not change, so `charter` is still a field of a member's status, and `shards/legacy/` a prefix in etcd.

## What was left

- `link` and `wire` were to become `client` and `protocol`. But "client" means an S3 client everywhere else, operators know `--link-listen`, and the agent
  has a `protocol` already.
- `WindowBytes` in a gateway's status is the upload limit, and keeps its name because operators' tools read it. *Doubt* stays too, as the word for a command whose
  outcome salvage cannot know, and for a leader that is unsure of the bucket.
- The twins that this step left were [joined later](one-of-each.md).
- `backing.Spread`, which deals segments over several servers, exists for the lab. It stays in the product because the gateways that are measured are the real program.
- `--chunk-size`, `--spare-parity`, `--wide-parts` and `--window-span` became constants with their default values. The other tuning flags are used by tests, by the lab or by an alert's advice.
