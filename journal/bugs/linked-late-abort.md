# A linked Abort or Complete that had failed took away a later, acknowledged part

**State:** fixed. **Found by:** a tester.

**How it showed.** The network held the request for 8 s, and its client got 503. It sent another part, which got 200. The request then arrived, and
ended the upload.

**Cause.** An Abort locked nothing, a Complete only the key, and a part only itself.

**Fix.** Each also locks a name for the end of its upload. A part waits for earlier holders of those, without locking them, so parts do not wait for
each other.

**Test.** `TestAnAbortOrACompleteOfUnknownFateKeepsPartsFromItsUploadAlone` in `internal/s3api`, which fails without the fix, and
`TestAChangeWaitsForEarlierOnesOfANameThatItDoesNotLock` in `internal/linked/keylock`.

**Cost.** An Abort now needs the catalog and an entry of the log, as other changes do. After one of unknown fate, that upload's parts get SlowDown for
about 45 s. Not measured.
