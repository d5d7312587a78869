# A PUT was acknowledged in a bucket that was no longer linked

**State:** fixed. **Found by:** a tester who did not write the code.

**How it showed.** A link was removed and added again with another endpoint, as the guide says, while a PUT was arriving. The PUT got 200, and the next GET gave the earlier version.

**Cause.** The look before a change's last byte compared only the link's name.

**Fix.** It compares where the name leads (`Bucket.CheckPlace`), for every kind of change. That is asked again after the bucket's answer, since a Complete can take minutes. The client gets 503, and its repeat goes to the new place.

**Cost.** None.

**Test.** `TestAChangeIsNotAcknowledgedOnceItsLinkLeadsElsewhere` in `internal/s3api` fails without the fix.
