# With another number of servers on every node, the store acknowledged writes that could not be read afterwards

**State:** fixed. **Found by:** a tester.

**How it showed.** All nodes were restarted with one server left out of `--backing-endpoint`, or one added. The store was ready, and half of the old objects gave 503. With the right list again, so did most of those written meanwhile.

**Cause.** Nodes proved to each other that they had the same list, and labels gave each server its place. Nothing durable said how many there are.

**Fix.** Each epoch's leader records the number, as an object under `servers/`. Founders, `fsck` and `salvage` exit if they were given another. It is an object of its own, so that an operator who has really joined the servers can delete it.
A store of an earlier release gets it when it is upgraded.

**Test.** `TestNodesThatAreAllGivenAnotherNumberOfServersExit` in `test`, which fails without the fix.

**Cost.** Format 4. A listing and a PUT in each rebuild; not measured.
