# A rebuild amid copies of a large object took minutes

**State:** fixed. **Found by:** a tester, who restarted the members amid 400 copies of an object of 700 segments. The store gave no answer for 120 s, and for 6 s amid copies of a small object.

**Cause.** The verdicts filled 17 entries. For each entry the rebuild looked for every segment of every intent that was left, which makes over two million HEADs.

**Fix.** A rebuild looks for each blob once, and keeps the answer (`rebuild/finder.go`). A search that fails costs no other its result. That alone gave 15 s, since each entry of verdicts then still took six trips.
Now up to 32 entries are made at once, stored in turn, and read back together. That gave 8 s.

A blob that is lacking is looked for again only after its plug, which makes the answer final.

**Still possible.** If a whole round of searches fails, the member calls the rebuild again, which looks anew for the blobs of the intents that have no verdict yet.

**Cost.** None was seen.

**Test.** `TestARebuildAmidCopiesLooksForEachSegmentOnce`.
