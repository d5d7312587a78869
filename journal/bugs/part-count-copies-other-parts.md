# `x-amz-mayfly-part-count` copied other parts than it was asked for

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** An object was uploaded as parts 1, 3, 4 and 5. An edit kept its parts 3 and 4, and every request got 200, but the object lost its last part.

**Cause.** Clients know a version's parts by their places, from 1 without gaps. `PartsToBorrow` went by the numbers under which they had been uploaded.

**Fix.** It goes by their places.

**Test.** `TestWholePartsAreCopiedByTheirPlacesWhateverNumbersTheyWereUploadedUnder` in `internal/s3api`, which fails without the fix.

**Cost.** None.
