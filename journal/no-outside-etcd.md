Stands

# No outside etcd

## The problem

Up to 662a557 the catalog could also be an etcd that the operator ran, filled by `mayfly restore`. That was a second way to run the store, and it kept fewer promises:

- Such an etcd runs no appender, so gateways appended. In simulation, one gateway that was cut from the others failed 205 of 1,200 commits at 60 a second, and 1,442 of 3,000 at 150 ([the review](test-changes.md#not-accepted-as-they-were)).
- An etcd that e720583 had filled named no store. A review showed that on an upgrade `restore` accepted another store's etcd, whose sweep then deleted the data.
- Nothing kept its members from voting on an old disk, and it answered no challenge of a second catalog. Both were left to the operator.
- No real fault was ever tried on it.

## The options

| option | verdict |
| --- | --- |
| mend it: bring back [the relay](rival-appenders.md), and check more in `restore` | Not built. The relay took 14 timers, and an old disk would still be the operator's problem. |
| run the appender in a process of its own beside that etcd | Not built. Whoever can run that process can run a member. |
| **remove it** | Chosen. The catalog is only an index, so no data lives in that etcd. |

With it went `restore`, three flags for certificates, the gateways' appender and its call between gateways, the handing back of an appender's queue,
the guess at an older etcd's quota, and heads without a store's tag. `mayfly fsck --repair` had an appender of its own, and now commits through the members.

## Moving a store

The operator stops the gateways and the etcd, and [starts members on the same bucket](../docs/guide/catalog.md#moving-from-an-outside-etcd). Such an etcd cannot show that it is stopped,
so the members ask for `--old-catalog-stopped`.

I tried it with the programs of 662a557 and a plain etcd 3.7. They wrote five objects, a checkpoint and a delete. Without the flag a new member exited, and named the outside etcd.
With it, three members and a gateway served the four remaining objects, the deleted key stayed deleted, a new write succeeded, and `fsck` found nothing wrong.
That bucket is the fixture of `TestAStoreMovesFromAnOutsideEtcdToEmbeddedMembers`.

## What is lost

An operator who already has a managed etcd must now run three more processes. Their disks need no care and no backup.

## A wrong guess

I also removed the scan without streams, whose comment said that it was for an etcd older than 3.7. But a member's rebuild calls its own etcd through an adapter that has no streams either.
So at 6aa6ba2 a rebuild failed for good if its replay needed a scan. Restarting all members showed that at once, although the tests that I had run passed.
That scan is back, and `TestAClientInsideTheServerCanScan` holds it.
