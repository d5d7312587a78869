Record

# A newcomer's trial

An earlier attempt to set Mayfly up on separate machines found the documents wrong or silent in six places. After they had been rewritten, somebody who
had written none of Mayfly tried again, from the documents alone. This is one trial by hand, with one client and no load. It measures no speed.

## On separate machines

There were eight virtual machines: one for each stand-in, three catalog members, two gateways, and a client with agents and the AWS CLI 1.45.
The members had one core each, and the others two. The programs were those of `7545967`, with the member's new log line that is described below.
The cluster had internal TLS, HTTPS with a self-signed certificate, and a linked bucket. The commands were first rehearsed on loopback.

| what had been wrong or missing | what happened this time |
| --- | --- |
| a recipe for the stand-ins | [It](../../docs/guide/stand-ins.md) worked, also with two members started 8 s after everything else. `mayfly doctor` found no problem. |
| the names of the TLS files | The `curl` command in [catalog.md](../../docs/guide/catalog.md#a-members-status-and-which-one-leads) worked on all three members, and failed without a certificate. |
| which member leads | All three said `"led":true`, and one had logged that it leads. When that one was killed, another logged the same within a second. |
| a load balancer, and a gateway that hands over the log | operate.md speaks of neither. A gateway that got SIGTERM handed over its shard, and a download through an agent went on. |
| a begun download with no gateway | With both gateways killed and started again after 2 s, it ended whole. When they stayed down, it was closed short after about 5 s, and a new request got 503 in 5.0 s. |
| the region under `--trust-local` | A caller with an unknown key and another region could list, and got `InvalidLocationConstraint` when it created a bucket. |

A linked object that was replaced directly was read in its new version at once, and a copy into the linked bucket could be read without Mayfly.
An expiring key from one gateway worked on the other and through an agent, outlived the restart of both gateways, and was refused outside its prefix.
It was refused altogether about 3 s after its parent's secret was changed. A first try at that last step proved nothing, because its read before the change came too late.

## On one machine

The README's quick start and the example pipeline ran as written, from a fresh clone with empty Go caches. `make test` was not part of this trial.
These also did what the guides say, with the real AWS CLI where a client is needed:

- profiles that assume a role, with a key or with an OpenID Connect token, and an agent that renews a key of 6 s;
- the errors for expired, forged and out-of-scope keys, also for a copy's source and a listing;
- `--sse` with and without `--pretend-encryption`, the access log, and `mayfly usage`;
- `status`, the dashboard and the metrics with a member dead and the bucket cut, and `doctor` with the scheduler dead, the link port wrong or the function broken;
- `provision` with tags and with `--delete`, `make image`, and `mayfly bench` from `dist/`.

`mayfly check` from `dist/` ran for 170 s, until a time limit that we had set too short ended it and its cluster. It then reported the requests that this broke, and its missing audit,
as violations (seed 933455250). That run is no verdict either way.

## What was mended

| what was wrong | now |
| --- | --- |
| No page said what the certificate must name, or how `doctor` and `status` come to trust a private authority. `doctor` failed twice for that reason. | [security.md](../../docs/guide/security.md#https) says so, and the recipe has the commands. |
| The recipe had no linked bucket, and no page showed `fsck` with internal TLS. | Both are described. |
| A member logged nothing while it waited for the others. | It logs when another stops or starts answering, with the cause. |
| **The quick start proved less than it seemed to.** After every instance was killed, all 100 MiB came from the first gateway's own cache, and no byte from the bucket. | Its file has 500 MiB. In one run, the reading gateway then fetched 277 MB from the bucket. |
| The CDK stack's nodes could not count old versions for `fsck`, or finish a download of a replaced version in a linked bucket. | They have those rights. The check of a link already had what it needs. As ever, no AWS account has tried them. |
| A diagram gave an agent's read-ahead as 128 MiB. | It says 96, as the code does. |

## What was left

- An agent whose key has been revoked keeps polling the gateways. The access log gets a line for each poll, and calls it a refused `GetObject`.
- With a member dead and the bucket cut at once, `status` advises both to start the member and not to restart nodes.
- The dashboard's history belongs to one browser tab, so a new tab begins with empty charts.
- A linked bucket is listed with a creation date of 1970.

## A second trial, after the manual was halved

A model that had not seen Mayfly made this one, at 5d5e0627, on three cores, from the README, the manual and the code. It measures no speed.

The AWS CLI wrote 500 MiB, and read the same bytes through an agent. Meanwhile the bucket sent 26 bytes and the instances 170 MB, so the gateways' caches had the rest.
`doctor`, `quota`, `usage`, `expire`, `fsck`, `backup` and `export` did what their guides say, and one member and a gateway served the object from the backup. About 15 slips were tried too.

| what it stumbled on | now |
| --- | --- |
| The README did not say how to get an agent. | It does. |
| Quotas are on the page about cost, `usage` on the auditors', and `expire` on the catalog's. | The operator's page links them. |
| The guide to backups uses a `gateway.json` that no page has, and the lab's `cluster.json` is not one. With the key of `env.sh`, `fsck` gets a bare 403. | It names the file and the credentials. |
| Two pages gave different steps for a restore. | Each says when it applies. |
| Eviction is decided in `shares.go`, but the architecture led to `position.go`, and the name to `evict.go`. Nothing said where a subresource or a problem goes. | CONTRIBUTING.md has a table. |
| `export` to `s3:/name` wrote 524 MB into a folder called `s3:`. | It is refused. |
| The diagram of a PUT and the changelog promised instances within 2 s, which is 4 with a large cache. The changelog had two entries twice. | Mended. |

Most of the guides and promises were compared with those of 72d26606; the earlier architecture and pages on testing were not. These had been lost, and are back:
an upload's later parts outlive two losses in memory, not four, as `stat` showed for 55 of 63 stripes; an agent speaks plain HTTP; a new cluster secret ends all expiring keys; such a key cannot issue others, and its grants outlast it; without one right, gateways miss a rule that archives;
a member whose address changes must never run again; the stack reads its certificate only at a start; and what the access log and "served from memory" leave out.

Left as they are: `usage --from 2027-01-01` and `expire --after 2d` get Go's own messages, and `quota --bucket` with a misspelt name says that nothing is stored there.

### The review

The same model then read the riskier changes since 72d26606. It proved three bugs with tests, none of them on a real cluster:
[in backups](../bugs/paused-backup-deletes-a-kept-version.md), [in exports](../bugs/paused-export-takes-an-old-version.md) and [in repeated batches](../bugs/repeated-batch-mixes-up-its-keys.md).
By reading alone, it found none in the fence's position, the route to the leader, early elections, holds, leftovers, the sweep's filter, quotas, the handlers of linked buckets, lending, kept pieces or bypasses.
