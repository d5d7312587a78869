# One user's bulk deletes, or appends to long files, got the other users' writes refused

**State:** fixed. **Found by:** a tester, with 24 clients that deleted in batches, and with 400 that each borrowed 256 parts in one request.

**Cause.** The leader's full queue refused whoever came next. It counted commands, so 256 borrowed parts were one write. And an entry was shared by count, but filled in the order of arrival until its bytes ran out, so a small write stayed behind all the large ones.

**Fix.** A request is charged for its records and its bytes. One that writes 17 records or more is a batch. A full queue refuses only a user who holds an equal share of it, and takes the others up to twice its size.
Users take turns to fill an entry, whoever has least in it first, and each user's buckets take turns within that. The entry keeps that order, since the judge may find it full after a few small commands that rewrite large records.
Beside the 400 clients, another user's PUTs now took 0.1 to 0.4 s.

**Limits.** The leader knows a user only by who signed: an access key, or an expiring key's role, subject and policy. It knows no weights. Sending those would change the members' protocol, which a rolling upgrade shares.

**Cost.** One user can have 250 requests of 256 parts in the queue, and gets SlowDown beyond that. A burst of 200 took 3.9 s in one run, where 62376a93 took 1.3 s, probably because batches yield after single writes. The limit was 63 at first, until a tester showed that 200 at once had worked before. The queue can take twice the memory.

**Tests.** `TestAFullQueueRefusesOnlyUsersWhoHoldTheirShare`, `TestAHeavyCommandIsChargedForWhatItCosts`, `TestEveryUserGetsATurnWhenFewCommandsFillAnEntry` and `TestRequestsThatTheJudgePutsBackKeepNoOtherUserWaiting`.
