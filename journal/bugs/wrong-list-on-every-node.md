# With another number of servers on every node, the store acknowledged writes that could not be read afterwards

**State:** fixed. **Found by:** a tester.

**How it showed.** All nodes were restarted with one server left out of `--backing-endpoint`, or one added. The store was ready, and half of the old objects gave 503. With the right list again, so did most of those written meanwhile.

**Cause.** Nodes proved to each other that they had the same list, and labels gave each server its place. Nothing durable said how many there are.

**Fix.** Each epoch's leader records the number, as an object under `servers/`. Founders, `fsck` and `salvage` exit if they were given another. It is an object of its own, so that an operator who has really joined the servers can replace it.
A store of an earlier release gets it when it is upgraded. A tester gave the wrong list at that very start, so founders first look for a label that a lone server would not have, and for segments that their list
deals to another server. At first they looked only on the first, and a tester swapped the second and the third. A store before format 3 has no labels, so a lone server there is also refused if it has just the share that a longer list deals to its first.

That takes up to 16 segments to tell. So for a store of under about 50 objects, founders [look for the segments that its catalog names](small-store-is-upgraded-with-one-server.md).
`fsck --read` passed a segment that lay on the wrong server, since the listings of all are merged. It now counts one as missing (`TestAuditFindsASegmentOnTheWrongServer`).

**Test.** `TestNodesThatAreAllGivenAnotherNumberOfServersExit` in `test` and `TestAnOlderStoreShowsOverHowManyServersItIsSpread` and `TestAStoreWithoutLabelsShowsItsListOfServers` in `internal/metadata/identity`, which fail without the fix.

**Cost.** Format 4. A listing and a PUT in each rebuild, and 16 listings of each server in an upgrade; not measured.
