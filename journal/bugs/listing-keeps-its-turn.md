# After six listings of buckets that had been made anew, a gateway refused all listings

**State:** fixed. **Found by:** a tester.

**How it showed.** A bucket was deleted and created again through one gateway, and listed at another. After the sixth time, every listing at that gateway waited 20 s and got SlowDown, until it was restarted.

**Cause.** Such a listing is served twice: by the record that its gateway remembers, and then by a fresh one. Each time it took one of the gateway's six turns, and it gave only one back.

**Fix.** A call that has a turn keeps it (`s3api/document.go`).

**Test.** `TestAListingOfABucketThatWasMadeAnewGivesItsTurnBack` in `internal/s3api`, which fails without the fix.

**Cost.** None.
