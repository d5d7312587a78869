# A slow upload fails while faster ones keep the gateway busy

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An upload of 4 MB/s got SlowDown after 22 s, beside eight prompt writers.

**Cause.** A stripe that was overdue goes to the back of both lines, so that a crowd of slow senders holds up nobody. While prompt writers kept a line from emptying, it stayed there.

**Fix.** The oldest such stripes that have arrived, and have waited a second, are pardoned until they have a quarter of the limit on uploads (`admission/slow.go`).

**Test.** `TestPromptWritersDoNotStarveASlowOne` in `internal/datapath/admission`, which fails without the fix.

**Cost.** Beside a crowd that has just finished sending, prompt writers leave it that quarter.
