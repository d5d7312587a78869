package export

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/object"
)

// A client without an endpoint stands for S3 itself. Its requests end in the test, and reach no network.
func TestS3ItselfIsAskedForEveryKeyAsItIs(t *testing.T) {
	var asked string
	absent := smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
		asked = r.URL.Path
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	})
	b := Bucket{client: s3.New(s3.Options{Region: "us-east-1", HTTPClient: absent}), name: "target", prefix: "out/"}
	for _, key := range []string{"a//b", "a/./b", "./a", "/a", "a//", "a/.", "../a"} {
		if _, err := b.Has(t.Context(), object.Version{Key: key}); err != nil || asked != "/out/"+key {
			t.Errorf("%q: asked for %q: %v", key, asked, err)
		}
	}
}
