# On versitygw, a linked listing told the link's access key

**State:** fixed. **Found by:** a tester.

**How it showed.** A listing gave the link's access key id as each object's owner, also to readers. The secret key was never told.

**Cause.** Listings were passed on as they came, and versitygw names an account by its access key.

**Fix.** In listings of objects, uploads and parts, the text of `ID` and `DisplayName` is overwritten with stars (`linked/accounts.go`).

**Test.** `TestALinkedListingNamesNoAccountOfItsBucket` in `internal/s3api`, which fails without the fix, and `TestAccountsAreHiddenHoweverTheirDocumentIsCut` in `internal/linked`.

**Cost.** Clients cannot learn who owns a linked object or began an upload, on S3 either.
