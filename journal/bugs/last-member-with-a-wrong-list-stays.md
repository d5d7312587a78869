# Of three members that are given another number of servers, the last does not exit

**State:** open. **Found by:** a tester.

**How it showed.** In `test/recorder/mishaps.py OUT 449261615 elsewhere`, all three members were started with one server too many. Two exited and said why.
The third stayed, served nothing, and logged only that the others did not answer. P126 and [the guide](../../docs/guide/catalog.md) say that they exit.

**Cause.** A member [compares the number](wrong-list-on-every-node.md) only when it is about to found an epoch (`etcdnode/member.go`), and that takes a majority. Once two have exited, the third has none.

**What was tried.** Nothing yet. A member that waits alone could compare the number too. Until then, stop it by hand, and start all three with the right list.

**Test.** `TestTheLastMemberWithAnotherNumberOfServersExits` in `internal/metadata/etcdnode` is expected to fail.
