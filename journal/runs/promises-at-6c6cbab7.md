Record

# The promises and the upgrades at 6c6cbab7

A tester who wrote none of the code repeated [the check](promises-at-61f89ed2.md) after the last two changes to the product. Each run was made once, on four cores at the lowest priority, and none failed.

## What held

| run | what it did | verdict |
| --- | --- | --- |
| the recorder, `67545 180 --wide --clients 20 -- --tls`, with a seed drawn at random | 17,201 requests under 39 faults, with 1,014 acknowledged PUTs and 159 renames. The cores were 3% idle | No promise was broken, and `fsck` passed. The slowest recovery took 11.3 s, after the loss of all gateways and members |
| `make upgrades`, its first run on format 8 | It upgraded from the real programs of formats 1 to 6, as the guide says and one node at a time, under 6,714 acknowledged writes. It also left each old release running | All 18 cases passed |
| the two planted bugs whose lines had moved | each once | Both were caught. [The verdicts](../test-changes.md#tests-that-failed-by-their-own-rigs) also cover the recorder's shared upload |

The recorder's episodes were `leader-skew`, `drain`, `gateway-one-way`, `slow-invocations`, `storm`, `staged-leader`, `gateway-cut`, `gateways`, `scheduler`, `leader-bucket` and `staged-both`, and then its two losses of everything.
Two of 14 slow downloads of a deleted key broke off, which the judge excused. It did report the record once a stale read or a loss was planted in it.

## The last two changes

**cd5a7076, the second look at a lost part, is sound** by reading. A reader that no longer finds the part marked as lost still goes through `fill`, so it gets the part's bytes or an error.

**8d20019e, the two scans of a new judge, is sound while the checkpoint is whole.** Both pairs of ranges touch, they are read at one revision, and a long range is read again in pages.

**It widens a gap that is not fixed.** `inherit` in `catalog/verdicts.go` takes unreadable voids for none, since "a verdict that matters has been published since that was loaded".
But a lost part of the checkpoint also hides what was published later. A throwaway test saved a member's tables, deleted both copies of the first part of the newest table, opened them, and wrote the voids' key:

| the table whose part is lost | a read of the key, as before 8d20019e | a scan, as now |
| --- | --- | --- |
| has one part | unreadable | unreadable |
| has two parts, and had the key | unreadable | unreadable |
| has two parts, and never had the key | the new value | unreadable |

The intents were readable in each case, so a judge would start. It would know of no voids, no promises and no missing keys.
The tester found no way to lose a write by this: the judge's name in each entry also stops a late entry, and gateways send promised Creates again. That is reasoning, and no cluster was run in this state.
So one of two protections is off until the part is salvaged, and the comment is wrong.

*Since fixed: [the verdicts are read from memory](../bugs/lost-part-hides-the-verdicts.md).*

## Not judged

Heavy load, since the recorder made about 70 requests a second. Its other episodes, and hosts, mounts, early parts and the agents' caches on this commit. Faults beside a lost part.
Upgrades from format 7, which `make e2e` runs, and all else that [the check before](promises-at-61f89ed2.md#not-judged) left out.
