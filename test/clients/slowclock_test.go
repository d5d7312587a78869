package clients

import (
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// slowBoto3 puts "behind" by a clock that is five minutes behind, with two attempts and a timeout that is not the default.
const slowBoto3 = `
import datetime, os, boto3, botocore.auth, botocore.config, botocore.endpoint
behind = lambda: datetime.datetime.now(datetime.UTC).replace(tzinfo=None) - datetime.timedelta(minutes=5)
class Slow(datetime.datetime):
    utcnow = staticmethod(behind)
datetime.datetime = Slow
botocore.auth.get_current_datetime = botocore.endpoint.get_current_datetime = behind
config = botocore.config.Config(read_timeout=45, retries={"mode": "standard", "total_max_attempts": 2})
s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=config)
print(s3.put_object(Bucket=os.environ["BUCKET"], Key="state", Body=b"behind")["ResponseMetadata"]["RetryAttempts"])
`

// slowClocks has a client whose clock is behind replace what another has just written with the same access key.
func slowClocks(d *desk) {
	_, err := d.sdk(1).PutObject(d.Context(), &s3.PutObjectInput{Bucket: &d.bucket, Key: new("state"), Body: strings.NewReader("on time")})
	d.must(err)
	if retries := d.shell("python3 - <<'END'" + slowBoto3 + "END"); retries != "1\n" {
		d.Errorf("boto3 repeated its PUT %q times", retries)
	}
	d.holds("", map[string][]byte{"state": []byte("behind")})
}
