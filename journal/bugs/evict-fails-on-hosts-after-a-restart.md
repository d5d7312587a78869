# On hosts, `mayfly evict` fails for 15 minutes after a gateway's restart

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** It happens if `--max-instances` is above the hosts' room.

**Cause.** A new owner suspects a stray copy in every slot, and `recallStrays` can clear a slot only by adopting it, for which the hosts have no room.

**A way to a fix.** Hosts say which slots they run, so a slot that none runs has no stray unless a host is away.

**Expected to fail:** `TestAnEvictionEndsOnHostsThatHaveLessRoomThanTheCap`.
