# Under an immutable prefix, four headers can be outdated

**State:** settled. A prefix is now declared for tags, storage class and lifecycle too ([one rule for dates](../one-rule-for-dates.md)), and the renewal stays as a bound on a breach. **Found by:** a tester of clients, who did not write the code, by reading.

**How it would show.** An object is read through Mayfly, and is then tagged, archived or restored at its bucket. GET and HEAD go on giving the earlier count of tags, storage class, `x-amz-restore` and `x-amz-expiration`.

**Cause.** A gateway remembers the whole HEAD, but the prefix promises only that nothing is replaced or deleted. [Copies now ask for the tags](linked-copy-drops-later-tags.md).

**What is mended.** They used to stay outdated until the gateway restarted. A read of an answer that is over a minute old now has it renewed in the background (`linked/remembered.go`), and an object that has been archived or has expired is forgotten.
That costs up to one HEAD a minute for each key and gateway. `TestWhatIsRememberedOfAnObjectIsRenewedWhileItIsRead` in `internal/linked` fails without it.

**Why the rest cannot be fixed.** P114 and the guide promise that a warm read sends the bucket nothing. Take two runs that differ only in a direct PutObjectTagging just before such a read. S3 tells Mayfly nothing unasked, so the gateway's state is the same in both, and so is its answer. One of them is outdated.

| option | verdict |
| --- | --- |
| A HEAD for each read, with memory only for outages | It is right while the bucket answers, but gives up the promise, and with it the prefix's purpose. A link without the prefix does that already. |
| Leave the four headers out | Their absence says "no tags" and "STANDARD", which is wrong for every read of such an object, and not only after a change. |
| Wait for the renewal | Most reads of a large set of references would wait for a HEAD, and a minute's lag would stay. |

The first was later built: each read waited up to 1 s for a renewal. The test below then passed. But in the lab a warm GET of 1 MiB took 60 ms in place of 7.7 (medians of 50), and each of the first four in an outage took 1 s.
`TestAnImmutablePrefixIsLookedUpOnceAndNeverChanged` failed, as the guide's "needs no HEAD" would. And the bug stays: a warm read must be answered in an outage, and the object may be tagged during one.

**Checked** by a tester of links, who wrote none of this. No fix is possible while a warm read needs no HEAD. But the headers' age had no bound: the first read after a week got those of a week ago.

**The bound** (`linked/renew.go`). A timer renews each answer once a minute, for an hour after its last read. A read of an answer that is over two minutes old waits up to 1 s for its renewal, unless the bucket is known to be away.
A timer alone would cost an idle gateway 136 HEADs a second for good. The wait alone would give most reads of a large set of references a HEAD. A renewal that the bucket refuses now forgets the object too.
It costs those HEADs during that hour, and one HEAD's time for the first read after it. `TestRememberedHeadersAreAtMostTwoMinutesOld` in `internal/linked` fails without it.

Its tester found that a gateway still told others an answer of any age, so one that was throttled served a denied object. It now renews that first, for up to 0.3 s (`TestAGatewayRenewsAnOldAnswerBeforeItTellsAnother`).

A renewal that failed also counted as a new answer. So after a SlowDown, one that was hours old was served for up to two more minutes, though the bucket answered again.
It is now tried again after 5 s, and a read waits for it after 10 (`TestARenewalThatFailsMakesNoAnswerYoung` fails without that). While the bucket throttles, a key in use then costs a renewal every 5 to 10 s, and no longer every minute.

**Test.** `TestAnImmutablePrefixCoversTags` in `internal/s3api` shows that Mayfly itself changes no tags there.
