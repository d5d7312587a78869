# A copy that 505ead59 had refused puts its sound target in doubt at a rebuild

**State:** no bug: doubt is the only right answer, and [the upgrade's step](../../docs/guide/deploy.md#from-505ead59) says so. No bytes are lost. **Found by:** a tester of the core, who did not write the code.

**How it shows.** Under 505ead59 a copy runs beside a delete of its source, and gets 404. If this release rebuilds the catalog before the next checkpoint, the target gets 403, and its version is under `.salvaged/`.

| upgrade, after 60 such copies | targets in doubt |
| --- | --- |
| all three members stopped, two runs | 5 and 23 |
| a catalog of one member, which is replaced before the gateways | 28 |
| the same, with the gateways replaced 15 s before it | 0 |
| three members, one at a time | 0 |

**Cause.** The delete cancels the copy's intent in an entry that is sent beside the intent's own. That is also how [a late entry cancelled an acknowledged write](late-entry-cancels-an-acknowledged-write.md), which a rebuild must not pass over.

**Why the log cannot tell.** The gateway tries again, and a later entry has the refusal. But that try has a random id, and a refusal is not recorded under the write's first. So take two histories.
In one, the copy is cancelled and then refused. In the other, a second judge acknowledges it, the late entry cancels it, and another client's copy of the deleted source is refused. Their logs can be the same.

| option | why not |
| --- | --- |
| clear one cancelled copy for each refusal that soon follows | It loses the second history's write in silence. Doubt loses nothing. |
| clear it if the two entries were stored within a trip of each other | A 403 for one entry starts a second judge as quickly, with no election. |
| read the stopped member's tables | Not tried. A rebuild trusts no disk, since it may be old, and would need a new way to prove one current. |

The guide now has the gateways of a single member replaced first, since the leading one saves the tables at once. That leaves the copies of the seconds in between.

**Test.** `TestACopyThatLostItsSourceLeavesTheSameNamelessLogAsOneThatWasAcknowledged` in `internal/metadata/commitlog` confirms the argument. It plays both histories on two catalogs. The target ends with its old version in one and with the copy in the other, and yet the two logs end in the same hash.
The rebuild puts the key in doubt, and keeps the old version.
