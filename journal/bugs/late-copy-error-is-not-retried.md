# boto3 and the AWS CLI crashed on the late error of a long copy, and did not try again

**State:** fixed. **Found by:** a tester. It came with [the fix for another client](failed-copy-is-taken-for-a-success.md).

**How it showed.** A copy failed after 12 s, with SlowDown. Both clients ended with `Invalid timestamp "never"`, where they used to repeat it and succeed. Nothing was lost.

**Cause.** botocore reads the body of a 200 as the result, and looks for an error only afterwards. That fix had put a date there which nobody can read.

**Fix.** The date is now in HTTP's form. botocore reads that, and minio-go does not.

**Test.** `TestALongCopyShowsLifeAndEndsWithItsOutcome` in `internal/s3api`, which fails without the fix. The tester's case holds with boto3, the AWS CLI and rclone.

**Cost.** None.
