# A linked copy can lose its source time after time

**State:** fixed for a copy to another key that takes over no tags, and beside Mayfly's own writes for a copy onto itself that takes under 12 s. Otherwise open. **Found by:** reading, while [smaller ones](slow-gateway-fails-a-linked-copy.md) were mended.

**How it shows.** It gets 503, and has changed nothing. Beside two writers, each of three copies of 40 MiB onto itself did so at 505ead59.

**Fix.** After its second loss, a copy of over 16 MiB reads under the key's lock too. All three copies then succeeded, in 3 to 5 s, and the slowest writer took 2.2 s where it had taken 1.7.

**Why the rest is open.** No lock keeps direct writers out. And a copy of over 1 GiB would hold the key for longer than the 15 s that other changes can wait, so they would fail in its place.
A copy onto itself needs its key to stay as it is from its read to its write, or it would undo the write in between. Against a direct writer who is quicker than that, none can succeed.

**A copy to another key** lost its source between its HEAD and its GET. After one loss it now takes headers and bytes from one GET (`OpenPresent`), which the bucket finishes whatever happens to the key.
Its tester found that a proxy's GET without a length then gave 500. Such a copy takes the usual way (`TestACopyThatHasLostItsSourceOutlastsAGETWithoutALength`).
A range was at first left out, since its GET has no checksum. But a part needs none of its source's, and [parts are matched by ETag](../../docs/guide/s3-compatibility.md#copies-in-parts). An answer with other bytes than were asked for is dropped.
In the lab, beside three direct writers, 20 of 20 copies of a range got 503 before, and none now. `TestACopyOfALinkedRangeIsNotStarvedByDirectWrites` fails without that, and `TestACopyThatHasLostItsSourceTakesNoOtherRangeThanItsOwn` guards it.
A GET has no tags, and the answer with the tags does not name its ETag. So a copy with tags still needs its source to last for three requests.

**Cost.** After two such losses, the key's other writers wait for the copy: 12 s for 1 GiB at 90 MB/s. At first nothing bounded that on a slower link, and they got SlowDown after 15 s.
A tester of the fix showed it with 48 MiB at 3 MB/s, where at 505ead59 the copy failed instead.
So the copy now frees the key, and gets SlowDown itself, 12 s after it joined the line, or once it is 2 s behind that pace (`linked/inturn.go`). Counting from the join also bounds a queue of copies.
To take the lock only if the lost tries were quick was rejected: a try that is lost early says nothing of the link.

**Tests.** `TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites/large` fails without the fix, and so do `TestACopyOfALinkedSourceIsNotStarvedByDirectWrites` and `TestACopyUnderItsKeysLockFreesThatBeforeOthersAreRefused` without theirs. `TestALinkedCopyOntoItselfIsNotStarvedByDirectWrites` is expected to fail.

The first once failed in CI. It made each rival write while the bucket held the copy's GET. On busy cores that took over 3 s, so the gateway rightly gave the bucket up: four of four runs that shared one core. The same writes now come just before that GET.
That was not enough: the mock bucket and the mock data path each assembled all 16 MiB before their first byte. Both now stream them.
