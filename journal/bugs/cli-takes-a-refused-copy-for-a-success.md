# The AWS CLI took a refused copy onto itself for a success

**What happened.** `aws s3 cp s3://b/k s3://b/k --metadata a=b --metadata-directive REPLACE`, with CLI 2.36, exited with 0 and changed nothing if somebody tagged the key meanwhile.
The store refuses such a Complete, so that it undoes nothing. The CLI takes every error with the code `PreconditionFailed` for a file that `--no-overwrite` has skipped. S3 never gives that code to a request without a condition.

**How it was found.** The recorder's trial `copies` showed exit status 0 for the current CLI where Debian's had 1, and `--debug` showed the 412.

**The fix.** A request without any condition gets the code `ConditionalRequestConflict`. The status stays 412, for programs that go by it.

**Test.** `TestARefusedCopyThatSetNoConditionIsNotToldThatOneFailed`.
