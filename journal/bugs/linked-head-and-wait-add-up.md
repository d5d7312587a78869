# A change of a locked linked key stalled for over 3 s if its HEAD was held up

**State:** fixed. **Found by:** a tester, and perhaps [a soak](../runs/promise-checks.md#the-refused-linked-writes-and-four-old-seeds).

**How it showed.** In the soak three changes got their SlowDown after 3.13 to 3.16 s, just after a gateway's cut had been undone. Those were not traced. But with a locked key, and a server that is stopped for 1.5 s, three PUTs through an agent took 3.08 to 3.15 s.

**Cause.** A change begins with a HEAD, which is sent again after 1.5 s without an answer. Only then did its 1.5 s behind the silent holder begin.

**Fix.** What the HEAD takes beyond 0.75 s counts towards that wait, [as an election does](linked-wait-and-election-add-up.md). The holder still has 0.8 s to show life. The same three PUTs now take 2.4 s.

**Test.** `TestAChangeWhoseHeadMetADeadConnectionTellsItsLine` in `internal/linked` and `TestADelayedChangeWaitsLessButLeavesItsHolderTimeToShowLife` in `internal/linked/keylock`, each of which fails without its half of the fix.

**Cost.** If the bucket takes over a second for each answer, a rival of a sound change may get SlowDown where it would have waited.
