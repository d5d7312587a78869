# A very slow bucket's bandwidth goes to writes that are then given up

**State:** fixed for a gateway's first writes. It is open for those under way when a fast bucket turns very slow, and below about 0.8 MB/s for each gateway. **Found by:** a tester.

**How it showed.** With the bucket at 4 MB/s, 12 writers of 8 MiB on one gateway had 29 to 38 % of its bandwidth acknowledged in 50 s, where 70 % are promised. At 12 MB/s it was 94 %.
The first 12 PUTs all got SlowDown after 27 s. From then on the bucket's bandwidth became objects. No answer is wrong.

**Cause.** A gateway that has seen no slow upload sends 96 MiB at once, and more in a rush. These uploads share the bucket, so they end together, and none may keep its client waiting for over 27 s.
That needs nearly 4 MB/s for each of up to three busy gateways, and more for the hedges, one every 4 or 5 s, which cannot tell a slow bucket from connections that hang.
A build that hedged no large upload reached 88 % in the same case, with under a second to spare. In the model, three gateways miss the 70 % of the first minute at 8 MB/s, and reach them at 12.
Giving some up does not help the others, since the bucket goes on reading what its sockets have taken.

Below about 1 MB/s for each busy gateway the loss lasts: in the model, one gateway at 0.5 MB/s or three at 1 MB/s had nothing acknowledged in five minutes. Each may always send one stripe, and that is then too much.

**Fix.** A bucket that has not shown its speed for a minute is sent 20 MiB, until an upload has ended. In the model, one gateway or three now turn 0.84 to 0.98 of the first minute's bandwidth into objects
at 1 to 4 MB/s each, and 0.70 at 0.8. A first try narrowed the limit itself, and so the reservations too, which kept a rush of large objects waiting for 2.3 s.

**What was tried.** [Sending less after such a failure](swamped-bucket-never-catches-up.md) lets the bucket catch up, and was kept. A headroom of 32 MiB, in the model, met the promise at 4 MB/s, and
missed it in the same way at 1 MB/s, or at 3 with three gateways. It took 11 to 24 % from the first second of a burst. It was not kept, since it only moves the limit, and leaves what is in flight when a rush meets the slowdown.
Doing without those hedges was not kept either: they rescue uploads that hang, and it would hardly move the limit.
A fix needs uploads that can be held back once they have begun, so that the oldest end first. That was not tried.

**Test.** `TestTheFirstWritesToAVerySlowBucketBecomeObjects` in `internal/datapath/admission` fails without the fix. `TestTheWritesUnderWayWhenABucketTurnsVerySlowBecomeObjects` is expected to fail.

**What a user can do.** Leave the SDK's retries on, which repeat a SlowDown. On such a link, write fewer or smaller objects at once: together, no more than it carries in 20 s.

**Cost.** After a minute's rest, what a burst has beyond 20 MiB waits for one upload. Sending less after a failure has [its cost](swamped-bucket-never-catches-up.md) in its own entry.
