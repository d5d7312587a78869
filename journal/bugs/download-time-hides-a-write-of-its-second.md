# The time of a download hid an overwrite of that second

**State:** fixed for `If-Modified-Since`. The rest is [a limit](../../docs/limits.md#a-date-has-whole-seconds). **Found by:** a tester.

**How it showed.** A key was replaced 0.2 s after a download. With that download's `Date` in `If-Modified-Since`, the client got 304 from then on.

**Cause.** A version's own date was believed unless an earlier version had it too. But it may also be the time at which a client fetched the version before.

**Fix.** A version counts as modified since its own date, unless it is the key's first, or is under an immutable prefix (`Version.modifiedSince`). At first only reads did so, and a tester found that a copy still missed the write.

**What has no fix.** `If-Unmodified-Since` has no safe answer to fall back on: to refuse a version's own date would end every resumed download of a key that has ever been overwritten. An answer's `Date` could be set back a second, so that it never equals a later version's date. That was rejected on paper, since clients mostly use their own clocks, and a `Date` before `Last-Modified` breaks HTTP's rules.

**Cost.** A cache that revalidates by date alone downloads an overwritten object each time. One that sends its ETag still gets 304.

**Test.** `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing` in `internal/s3api`.
