# A linked read mixed two versions of one second, or stayed stale

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** On versitygw a GET gave 200 and a body that was half of one version and half of the next. A file that was rewritten in place, in the second in which it had been read, was served stale from then on.

**Cause.** Mayfly reads an object in ranges and keeps them under the marks that the bucket reports. versitygw reads an ETag before it opens the file, and keeps it when the file is rewritten, and dates come in whole seconds. So two bodies had the same marks.

**Fix.** An object is young until the bucket's own `Date` is two seconds past its date. A GET of one is passed on as one request, and a copy takes its bytes from one request. The data path, which serves `warm`, rebuilds and agents too, accepts no range from an answer that shows a young object, and waits.

**Test.** `TestAnObjectOfThisSecondIsReadWithOneRequestAndNotKept` and `TestMemoryGetsNoBytesOfAnObjectUntilItsSecondHasPassed` in `internal/s3api`, which fail without the fix.

**Cost.** In its first two seconds an object is read at the speed of one request to the bucket, and does not enter memory. Not measured.
