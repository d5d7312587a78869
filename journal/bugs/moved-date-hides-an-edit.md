# A date that a refused condition has moved on can hide an edit from a sync

**State:** fixed by [one rule for dates](../one-rule-for-dates.md), which takes the last option below. The rest is the argument from before that. **Found by:** reading, while [dates in the future](date-lies-in-the-future.md) were mended.

**How it shows.** A key is written twice in one second, and its file is edited in that second too, to the same size. Before the sync, some client's `If-Unmodified-Since` is refused for the shared second.
The version is then dated in the next, and looks newer than the edit.

**Cause.** Let two versions be written within the second T, the first be read, and the file be edited within T after the second's answer.

1. A write waits only for the bucket (P179), so all that fits into T.
2. The first is shown with the date T, and a date never goes back (P121), so the second version's is T or later.
3. If it stays T, both holders send the same condition. That then passes for both, which mixes versions as S3 does, or for neither, for good. P121 forbids each.
4. So it becomes later than T, and than the edit.

| option | gives up | outcome |
| --- | --- | --- |
| Hold the second answer until T ends | 1 | Built, and taken out. See below. |
| Hold it only if the first version was read | 1 | Not built. Any member answers reads, so each would have to remember them, and each quick overwrite ask all three and commit twice. A client that reads and writes in turn is held all the same. |
| Move the date only in HEAD and GET, since syncs use listings | 2 and 3 | A listing after a HEAD shows it going back, and a listed date is refused for good. |
| Move it back, to a second that no version had | 2 | A busy key has none. |
| Date every version a second early, and move a shared one up to T once that is over | 2 | Built, and taken out. See below. |
| Show T − 1 only while T lasts, or hold reads until it is over | 2, or reads at memory speed | Not built. The first has the same wrong answer as the row above, or else refuses a condition on every object that was read just after its write. Gateways' clocks would also decide whether a date goes back. |
| Spell the second's date in another of HTTP's formats | 3 | SDKs parse it, and send the usual one. |
| Never move it | 3 | The simplest. But [a download that is resumed by date](condition-by-date-takes-a-later-version.md) then fails for as long as that version lasts, which needs no edit and no sync. |

**The hold.** It was first declined for its cost, and built when a tester who checked the argument objected. One client's overwrites of a key fell from 6.9 to 2.1 a second, in one run of 20 each.
Such a PUT took 18 trips' time in `TestEachWriteWaitsForSoManyTripsToTheBucket`, so the store's tests had to turn it off.
The case that first showed dates in the future could no longer be set up, since it needs two answers within a second, as S3 gives them.
Nor did it end the bug: a slow write could not be held within the 3 s that are promised under a fault, and a repeated Complete was not held.

**Dating early.** The argument had taken for granted that the first version is dated T. With T − 1 there is room for the second, and a change of two lines made this bug's test pass, for a slow write too.
But a client that downloaded the version before at 00:01:00.3, and sent that time, was then told that an overwrite of 00:01:01.3 was no change. Today it gets 412.
That is a wrong answer after one plain overwrite, and `TestAVersionThatReplacedNothingIsJudgedByItsDateAlone` failed too.

**Why there is no other way.** Take three clients. One holds the version from before T, and quotes its own time, T − 1. One holds the first version of T, and one the second, and each quotes the date that it was shown.
Unless a read or a write waits for T to end, all three exist. A condition carries only a whole second. Each version must be able to pass for its own holder, since no later write is known beforehand, and must fail for the holders of earlier ones.
So the first needs a date after T − 1, and the second one after that, which is after its write.

**Checked** by a developer of the log, who did not write this argument, by reading. It holds while no request may wait for a second to end.

**Test.** `TestARefusedConditionDatesNoVersionAfterItsWrite` in `internal/store` fails without the fix. The test of trips fails with the hold.
