# Of three members that are given another number of servers, the last does not exit

**State:** fixed. **Found by:** a tester.

**How it showed.** In `test/recorder/mishaps.py OUT 449261615 elsewhere`, all three members were started with one server too many. Two exited and said why.
The third stayed, served nothing, and logged only that the others did not answer. P126 and [the guide](../../docs/guide/catalog.md) say that they exit.

**Cause.** A member [compares the number](wrong-list-on-every-node.md) only when it is about to found an epoch (`etcdnode/member.go`), and that takes a majority. Once two have exited, the third has none.

**Fix.** A member that has been in no epoch looks every 3 s whether it is alone, and if so compares the number too.

**Test.** `TestTheLastMemberWithAnotherNumberOfServersExits` in `internal/metadata/etcdnode` fails without the fix.
