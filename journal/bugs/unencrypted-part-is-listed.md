# A part that was refused for its encryption was listed, but could not be completed

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The bucket stored a part's segments without the upload's encryption, so its writer got an error. ListParts showed the part all the same, and a client that resumed the upload skipped it and got InvalidPart.

**Cause.** Whether an announced part exists is asked of the bucket. Complete required the encryption when it asked, and the listing did not.

**Fix.** The listing requires it too.

**Test.** `TestAPartThatLacksItsUploadsEncryptionIsNotListed` in `internal/store`, which fails without the fix.

**Cost.** None expected, not measured.
