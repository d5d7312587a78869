Stands

# Dates that never go back

The title's promise, and the mark that kept it, have given way to [one rule for dates](one-rule-for-dates.md). What this says of a client's own time, and of whose clock counts, stands.

## The problem

A version's `Last-Modified` was the clock of the gateway that wrote it. If the next version came through a gateway whose clock was
behind, the date went back, and `If-Modified-Since` answered 304 to a client that held the older version. That was found by reading.

No wrong clock is needed for it, either. HTTP spells dates in whole seconds, so two versions in one second have the same date. S3
answers 304 there too. Mayfly promises that a read is never stale, and a 304 is a read. A third way in is to delete the key in between,
which leaves no record to compare with.

## The options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Take the date from the appender's clock | The appender changes, and so does the clock. Two versions can still share a second. |
| Date each version at least a second after the last | Exact, but a key that is written ten times a second is nine days in the future after one day. Lifecycle rules then fire late, and tools that compare dates (`aws s3 sync`, Snakemake) take an output for older than its input. |
| Make a write wait for the next second | Limits a key to one write a second. |
| One clock for the whole catalog, which only rises | One fast gateway would freeze the date of every new object for as long as it is ahead. |
| **Never go back, and mark a version that shares its second** | Chosen. |

The catalog settles the date when it applies the write, so every gateway and every replay agree (`catalog/dates.go`). A proposal in
a later second than the previous version's stands. Any other becomes that version's second, with a mark. `If-Modified-Since` and
`If-Range` do not accept a marked version's own date, and send the object in full.

The mark is millisecond 999, which no other version is given. So no record changed its layout. One version in a thousand from
before this change is marked by chance, which costs a download.

A delete leaves its version's date in one of 4,096 slots, chosen by a hash of the key. A record for each deleted key would be exact,
but would need a clock to say when it may go. The slots never grow. Their price is one more key in the batched read before
each write, and at most one more write for a delete.

What an op does is part of the format, so Put, Copy, Delete and Complete have new kinds. A log that was written and applied by
e720583 is kept in `catalog/testdata`, and must give the same records, byte for byte.

## What it does not do

Conditions that name a version by its date [have been mended since](bugs/condition-by-date-takes-a-later-version.md).

- **The date rises or stands still; it does not rise with every version.** After a write through a gateway that is ten minutes
  fast, the key's date stands still for ten minutes, and gets no 304. A gateway that is over 15 minutes off refuses signed requests,
  which bounds this.
- `If-Unmodified-Since` on a read, and `x-amz-if-match-last-modified-time`, still compare whole seconds, as on S3. Being strict there
  would give 412 to a client that quotes the current version's own date, and nothing that it could do would help. On a write,
  `If-Unmodified-Since` is refused with 501.
- A client that quotes its own clock, and not a date that it was given, could get a stale 304 if the writer's clock was behind. [The bucket's clock is now a second witness](bugs/one-wrong-clock.md).

## A time of the client's own

A version is dated before its commit. A client that downloads the version before in between, and later quotes the time of that download, sends a time
after the new version's date. Formats 4 to 6 tried to know when each write took effect: the applier read its clocks, marks held times for a rebuild, and
gateways told the members which clock to believe. Each patch bred another, and two bugs stayed open
([one](bugs/not-modified-since-a-time-of-the-clients-own.md), [two](bugs/time-of-effect-is-unknown.md)), because two histories can leave the same evidence.
So the store now says when it cannot know (`object.Condition.Judge`), and all that is deleted.

| option | outcome |
| --- | --- |
| Only an ETag gets a 304, and every copy by date gets 501 | Built as a trial. Caches that quote `Last-Modified` download everything again. By reading, it fails versitygw's four tests of conditional reads, which quote their own clock. |
| Believe only the version's own date | Fails the same four tests. They ask about a key's first version, where no stale answer is possible. |
| Believe a later time if the key was absent at the commit | Wrong: the version before may be deleted while the write is held up. |
| The same, unless any key of its slot was ever deleted | After some thousand deletes no object is judged as on S3. |
| **The same, unless the key may have been deleted since the write was dated** | Chosen. The record has the flag `First`. |

**A deleted key.** Each of the 4,096 slots names its last four deleted keys, with their entries. A version is `First` if its key is not named, and the slot has forgotten no
deletion since the entry after which the version was dated. So a gateway reads the log's position first and its clock second (`store.commitAll`). A key that was deleted before that, and has been forgotten,
counts as new: no download of it can be later than the new date. A new key is doubted needlessly only if four keys of its slot are deleted during its commit. By calculation, that is one write
in 10,000 at 10,000 deletes a second and commits of 0.1 s. It costs no read, since the slot was read already, and a delete now always writes it.

**The refusal is 501, not 412.** A 412 says that the object has changed, which may be false, and SDKs would repeat a 503 in vain.

**Earlier formats** have no flag, so their objects count as replacements. The time that formats 4 to 6 noted could have cleared most of them, but it is what the two bugs got wrong.

**A copy by date** is judged by its gateway, and the log is told to copy the version with that stamp. So no command's outcome depends on the flag, and old logs replay as they did.

**A linked bucket** does not say what an object replaced, and S3 dates an upload in parts by its beginning. So no linked version is `First`.

**A time over 15 minutes ahead** cannot be that of a download, since such a clock's signatures are refused. It is judged by the dates alone.

## Whose clock

Writes were first dated by their gateway, then by [the later of that and the bucket](bugs/one-wrong-clock.md). That let one fast clock date them in the future, so [the leader got a vote](bugs/fast-clock-of-the-bucket.md).
Then [every client did](bugs/two-slow-clocks-outvote-the-bucket.md), and then [clients that echo our `Date`](bugs/drifting-bucket-is-seconded-by-an-echo.md) got half of one. Each rule moved the wrong answer to another pair of clocks.

| option | outcome |
| --- | --- |
| The vote | Outlives a fast bucket, which S3 does not promise. Two slow nodes could outvote a bucket that was right. |
| The later of gateway and bucket | One fast gateway dates in the future, and `aws s3 sync` then skips edits. That is worse than S3. |
| **The bucket's clock** | Chosen (`internal/base/clock`). Any number of wrong gateways and members change nothing. |

With a wrong clock on the object server, dates are as wrong as for its direct clients, by 15 minutes at most, since it refuses signatures beyond that. Expiry and the sweep still need both clocks, because they delete.
That bound was wrong, since [the refusals carry a Date too](bugs/buckets-clock-leaps.md).
A linked bucket keeps a follower of its own, which must never be ahead of that bucket and so drops its readings after 10 s.

## Testing it with wrong clocks

The store may not know that it is in the lab, so it has no flag for a wrong clock. Linux has no wall clock for one process, and
Go programs do not use the C library's, so `faketime` cannot help. A second build with a changed `time` package would
compile every dependency again, and could not step a clock while it runs. So the lab changes one constant in the running process's `time.Now`,
as a debugger would (`lab/cluster/process/clock.go`). That works on linux/amd64 only, and says so elsewhere.

`mayfly check --clocks` records a 304 as a read that found the client's cached version, so the ordinary search for a linearization judges it.

| run, on a shared machine | operations | 304s | in full for a shared second | violations |
| --- | --- | --- | --- | --- |
| `--clocks --seed=1 --clients=16 --rate=60` | 2,388 | 36 | 129 | 0 |
| `--clocks --duration 80s --seed=2 --clients=24 --rate=100`, with a gateway killed and a majority wiped | 17,667 | 227 | 798 | 0 |

With the old behaviour planted, the checker saw a date go back 582 times.
