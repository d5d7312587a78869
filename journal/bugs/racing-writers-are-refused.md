# Among many writers of one key, copies and taggings got 503

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With no fault, 3 to 9 % of copies and taggings failed among 800 writers of one key.

**Cause.** A write that was overtaken is sent again. While its client was being asked, some newcomer reached the log first and overtook it again, up to 16 times.

**Fix.** The appender remembers each loser, and keeps back the commands that could overtake it again until it has returned (`commitlog/losers.go`). So a write loses once.
Ordering each entry would not have helped against a newcomer in the entry before, and more tries would have used up [the questions](late-write-of-a-direct-client.md) that a direct client can be asked.

**Test.** `TestAWriteThatLostARaceWinsTheNext` in `internal/store`, which fails without the fix.

**Cost.** Writes of a contended key wait for a loser's round trip to its client. If the loser never returns they wait 250 ms, or 1 s if it had lost before. Other keys do not wait.
