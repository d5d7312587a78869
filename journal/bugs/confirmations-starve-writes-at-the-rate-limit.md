# At the bucket's rate limit, reads of the log left a third of the stored writes unconfirmed

**State:** fixed. **Found by:** the reproduction of [an earlier bug](rate-limit-starves-the-log.md), run again after [every PUT of over 4 KiB became witnessed](one-trip-trusts-the-bucket.md). 505ead59 has it on servers other than S3.

**How it showed.** With the bucket at 105 writes and 165 reads a second, 1,000 writers of 20 kB got under half of its rate. Their segments were stored at the full rate, and then a third of the writes got SlowDown.

**Cause.** Commits shared the read of an entry only while it was under way, and a throttled read was repeated and hedged. So 281 entries drew 11,661 GETs. Those took the limit for reads from the leader's looks for segments, whose window gives way.
Besides, each write waited about 10 s for its segments, so its intent had lapsed. Its gateway still read the intent's entry and logged a claim, and only then committed plainly, and confirmed that too.

The first guess was that the claims' entries took the limit for writes. They do not: there are as many entries as before.

**Fix.**

- For a second after the bucket has throttled a read of an entry, such reads begin together every 200 ms, and so are shared (`continuity/rounds.go`). The copy is not read beside a late original.
- A gateway then takes the witnessed way. In the direct one, it and the leader both read.
- A write whose intent has lapsed commits plainly at once. That also saves every slow write a trip.

One run each, on a busy machine:

| | share of the bucket's rate | SlowDown | GETs of the log |
| --- | --- | --- | --- |
| 505ead59 | 73 % | 0 | not counted |
| 505ead59, witnessed | 61 % | 656 | 9,003 |
| before the fix | 45 % | 1,404 | 11,661 |
| rounds and the plain commit alone | 64 % | 449 | 8,194 |
| **all of it** | 73 % | 0 | 6,115 |
| **all of it, witnessed** | 74 % | 0 | 4,164 |

Reading an intent's entry as soon as it is staged would share that read too. It was not taken, since a restore in the seconds until the answer would then go unnoticed.

**Test.** `TestConfirmationsFitTheReadsOfABucketAtItsRateLimit` in `internal/store`, which fails without the fix.

**Cost.** For a second after such a refusal, a write takes up to 200 ms longer.

**Also seen.** In most of these runs, the witnessed one of 505ead59 among them, `status` now and then said that members cannot use the bucket. [That had another cause](rate-limit-passes-for-a-lost-bucket.md).
