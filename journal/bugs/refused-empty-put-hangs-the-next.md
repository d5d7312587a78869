# After an empty PUT was refused, boto3's next PUT hung

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The next call on that connection waited out its timeout, directly and through an agent.

**Cause.** The refusal came in place of `100 Continue` on a connection that was kept, and botocore then takes the old status for the next answer's.

**Fix.** A gateway sends `100 Continue` for an empty body whatever the outcome. An agent that answers without having sent one closes the connection.

**Test.** `TestAnEmptyBodyIsToldToContinueEvenIfItIsRefused` in `internal/s3api` and `TestARefusedEmptyBodyIsToldToContinueOrItsConnectionCloses` in
`internal/agent` fail without the fix.

**Cost.** None expected, and none was measured.
