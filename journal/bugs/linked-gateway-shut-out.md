# A gateway that its linked bucket refused answered 403, also through agents

**State:** fixed. **Found by:** a tester.

**How it showed.** While the object server denied one gateway everything, its linked requests got AccessDenied, and in the first second so did three
through agents. SDKs do not repeat those. The contract wants the right answer or 503.

**Cause.** AccessDenied was always passed on, since a bucket's policy may deny some keys.

**Fix.** After a denial the gateway reads the key by which it checks the link, which every link must be allowed. If that fails too, the answer is 503, and so it is for 5 s more: a tester saw 403 when the refusal ended between the two requests
(`TestADenialIsNotPassedOnWhenTheLinkHasJustBeenLetInAgain`). A HEAD that is denied, though a GET is not, is sent again.

**Test.** `TestAGatewayThatItsLinkedBucketDeniesEverythingAnswers503` in `internal/s3api`, which fails without the fix.

**Cost.** One more GET for each request that is denied. Not measured.
