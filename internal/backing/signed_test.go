package backing

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// lastRequest stands for the network, and sends nothing.
type lastRequest struct{ *http.Request }

func (l *lastRequest) Do(r *http.Request) (*http.Response, error) {
	l.Request = r
	return nil, errors.New("not sent")
}

// aim is the request's URL, and the region and service of its signature.
func (l *lastRequest) aim() string {
	scope := strings.Split(l.Header.Get("Authorization"), "/")
	return l.URL.String() + " " + scope[2] + " " + scope[3] + " " + l.Header.Get(ownerHeader)
}

func TestARequestGoesWhereTheSDKWouldSendIt(t *testing.T) {
	for _, c := range []Config{
		{Bucket: "plain", Owner: "123456789012"},
		{Bucket: "with.dots"},
		{Bucket: "plain", Endpoint: "http://127.0.0.1:9000"},
		{Bucket: "plain", Endpoint: "https://127.0.0.1/under/folder/"},
		{Bucket: "arn:aws:s3:eu-west-1:123456789012:accesspoint/mine"},
	} {
		c.Region, c.Credentials = "eu-west-1", credentials.NewStaticCredentialsProvider("key", "secret", "")
		for _, key := range []string{"3f/log/0001", "a b+c/ü?#%41//../"} {
			ours, theirs := &lastRequest{}, &lastRequest{}
			bucket := NewS3(c)
			bucket.sender = ours
			bucket.Get(t.Context(), key)
			bucket.client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &c.Bucket, Key: &key}, func(o *s3.Options) { o.HTTPClient = theirs })
			if ours.aim() != theirs.aim() {
				t.Errorf("got %s\nwant %s", ours.aim(), theirs.aim())
			}
		}
	}
}

func TestARequestThatIsCalledOffHasAnUnknownFate(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	bucket := NewS3(Config{
		Endpoint: "http://127.0.0.1:9000", Region: "us-east-1", Bucket: "bucket", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
		Dial: func(context.Context, string, string) (net.Conn, error) {
			cancel(ErrRejected) // as when another segment of its stripe is
			return nil, errors.New("not dialled")
		},
	})
	if err := bucket.Create(ctx, "key"); !errors.Is(err, context.Canceled) || !FateUnknown(err) {
		t.Errorf("got %v", err)
	}
}
