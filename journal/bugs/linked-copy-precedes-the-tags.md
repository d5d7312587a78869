# On versitygw, a copy of a key that was being written got its bytes and no tags

**State:** fixed. **Found by:** a tester.

**How it showed.** In about 1 of 100 copies of a key that was written all the while, each time with tags.

**Cause.** versitygw shows a new file a moment before it has its tags. A copy that saw none never looked again.

**Fix.** A copy of a young file that has no tags watches it for about 0.2 s, and begins anew if it gets some. One more look was not enough: 2 of 286
copies still had none. A server that takes longer than that still deceives a copy, as it does its direct readers.
A tester then showed that beside direct writers 3 to 4 % of copies had none, since the version was replaced before it was seen with them. So the copy also begins anew if a later version has tags, or the key is deleted.

**Test.** `TestACopyOfAYoungObjectGetsTheTagsThatFollowItsBytes` and `TestACopyOfAVersionThatIsReplacedBeforeItShowsItsTagsBeginsAnew` in `internal/s3api`, which fail without the fix.

**Cost.** On versitygw, a copy of such a file takes 0.2 s and six HEADs more. Beside over 100 direct writes a second, up to 1 % of copies run out of tries, and get 503.
