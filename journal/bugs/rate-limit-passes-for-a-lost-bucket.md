# At the bucket's rate limit, `status` said that sound members cannot use the bucket

**State:** fixed. **Found by:** the runs for [another bug](confirmations-starve-writes-at-the-rate-limit.md). 505ead59 does the same.

**How it showed.** With one rate limit for all prefixes, cut to 3 %, and 1,000 writers of 20 kB, members logged that 11 times in 40 s. `status` told the operator to mend their route or credentials.
While that lasted, the gateways and the other members believed it too.

**Cause.** Each member lists the epochs every 2 s, and took any failure of that for its own, a SlowDown included. Busy cores, the first guess, had no part in it.

**Fix.** After a SlowDown the member asks again, for up to 2 s. The same run logged nothing with the first fix, below. With this one, a tester who did not write it had 30 to 70 % of the members' GETs refused, and no member raised the alarm.

**Options.** The first fix took any SlowDown for an answer, as the members' trials do. But a member that gets nothing through must still say so, or [an export could take its store for stopped](../../internal/metadata/gc/standstill.go).

**Test.** `TestABucketAtItsRateLimitIsNoTroubleOfAMembersOwn` in `internal/metadata/etcdnode`, which fails without the fix.

**Cost.** A member that gets only SlowDowns is named 2 s later, and sends up to 14 listings for each look.
