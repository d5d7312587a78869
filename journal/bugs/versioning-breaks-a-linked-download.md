# Turning versions on in a linked bucket broke downloads of unchanged objects

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** A proxy began to add `x-amz-version-id: null`. The next download of each partly warm immutable object broke off in mid-body.

**Cause.** A range counted only with the version id that its HEAD had, and "null" was not taken for none.

**Fix.** It is now, when a range is compared (`linked/origin.go`). The ids in memory stay as they are, so that gateways of both releases share them.

**Cost.** None.

**Test.** `TestAnObjectIsTheSameOnceItsBucketHasVersions` in `internal/s3api` fails without the fix.

**The same mistake elsewhere.** A tester of this fix found that the renewal of a remembered HEAD gave such an object a new id, so it turned cold, and got 503 in an outage. The renewal now keeps the id.
`TestARenewalKeepsAnObjectsIDOnceItsBucketHasVersions` in `internal/linked` fails without that. A gateway that first looks the object up afterwards still reads it anew.
