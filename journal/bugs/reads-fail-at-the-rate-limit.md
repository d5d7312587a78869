# After instances are lost, reads fail if the bucket is at its rate limit or slow

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With no instance left and the bucket at a tenth of its rate limit, a tenth of 300 clients' reads failed. With the bucket at 10 MB/s,
nearly all of 1,000 reads of 64 KiB failed, after up to 48 s. That broke promise 4.

**Cause.** Each read is ten GETs. They waited for a turn for 2 s at most, were then all sent, and each was repeated by itself for 5 s. So the bucket stayed
far beyond its limit, and a read failed if any one of its ten was unlucky, or waited so long among the others that it was taken for hung.

**Fix.** `backing.WithTurns` keeps the GETs under way within a window, from their sending to the end of their bodies. The window narrows by one for each request
that is throttled or kept waiting, and widens by a half for each that is served. After 5 s without either it is wide open again. The rest wait in order of arrival. A throttled request keeps its place, and is repeated for 20 s.
If the bucket has been silent for 7 s, all that wait fail at once. Above this, [readers take turns](cold-reads-fail-hot-ones.md).

A first version gave the turn back when the headers had come. The lab's bucket sends those at once and paces the bodies, so 974 of the 1,000 small reads still failed.

**Test.** `TestNoReadFailsAtTheRateLimit` in `internal/backing`, which fails without the fix.

**Cost.** A read can now take 28 s to be refused. A small range still fetches whole rows, so the 1,000 reads move 220 MB, and the last waited 22.2 s. A bucket that cannot send
every reader one row within 28 s [still gets some of them SlowDown](reads-beyond-a-very-slow-bucket.md), since no request may hang for 30 s. Cold reads from a healthy bucket: not measured.
