# After one member's pause, a linked key was refused for 45 s, though no write of it had failed

**State:** fixed. **Found by:** a tester.

**How it showed.** In two runs of the checker with faults of the leader, every change of one linked key got SlowDown. In the history that was read,
the last change before that had begun during the pause, and had succeeded.

**Cause.** The gateway gave up its request for a place in the line, repeated it at another member, made its change and released the lock. The paused
member then passed the first request on, which made the entry anew. That is inferred from the history, and the test shows it.

**Fix.** A request for a place holds only while one key, the gate, has not been written since. A gateway that has left such a request unanswered
writes the gate when it releases the lock.

**Test.** `TestAJoinThatAPausedMemberPassesOnAfterTheReleaseLocksNothing` in `internal/linked/keylock`, which fails without the fix.

**Cost.** One more read of the catalog for each linked change. Not measured.
