# A Version 2 URL that was signed for one type stored another

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A URL for `image/png` was used with a second Content-Type line, and the object's type became `image/png,text/html`, which browsers
take for HTML.

**Cause.** Only the first line of the header was signed, and all were stored.

**Fix.** All lines of Content-Type and Content-MD5 are signed.

**Test.** `TestVersion2SignsEveryLineOfTheType` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
