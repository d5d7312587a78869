# A stranger could learn which roles exist

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A junk token got one code for a role that trusts an issuer, and another for any other name.

**Cause.** The role was looked up before the token was judged.

**Fix.** The token is verified first, against whichever role trusts the issuer and audience that it names. So only the holder of a valid token gets an
answer that depends on the role. A stranger who guesses an issuer and its audience can still tell that some role trusts them.

**Test.** `TestAStrangerCannotTellWhichRolesExist` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
