# A copy of a linked object had the bytes of one version and the tags of another

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The source was replaced between the copy's HEAD and its request for the tags, while memory held the old bytes.

**Cause.** They were read apart.

**Fix.** After the tags, the key is looked up again. If its marks or its metadata differ, the copy starts anew.

**Test.** `TestACopyHasTheTagsOfTheVersionWhoseBytesItHas` in `internal/s3api`, which fails without the fix.

**Cost.** One more HEAD for a source that has tags. Not measured.
