# A listing renamed a key with a control character, and its next page skipped others

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** `rclone sync` deleted 200 local files whose objects existed.

**Cause.** `encoding/xml` writes U+FFFD for what XML 1.0 forbids. The client went on from that name, which sorts after the keys that followed.

**Fix.** Every key, prefix, delimiter and marker of a listing is a `keyText`, which writes a character reference, as S3 does. The answers of a
multipart upload cannot be asked for in URL encoding, and boto3's parser refuses such a reference, so they leave such a key out: their client knows
it. A delimiter that is not UTF-8 gets 400.

**Test.** `TestNoAnswerRenamesAKey` in `internal/s3api` fails without the fix.

**Cost.** A client with a strict parser must list such keys with `encoding-type=url`, as on S3.
