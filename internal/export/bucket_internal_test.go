package export

import (
	"context"
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/object"
)

func TestAnotherServerIsGivenNoKeyThatItCouldTakeForAnother(t *testing.T) {
	b := Bucket{client: s3.New(s3.Options{BaseEndpoint: new("unused")}), prefix: "out/"}
	for _, key := range []string{"a//b", "a/./b", "./a", "/a", "a//", "a/.", "../a"} {
		if _, err := b.Has(t.Context(), object.Version{Key: key}); !errors.Is(err, ErrKey) {
			t.Errorf("%q: %v", key, err)
		}
	}
	for _, key := range []string{"a", "a/b", "folder/", ".command.sh", "a..b/..."} {
		if !isPlainPath(key) {
			t.Errorf("%q would be refused", key)
		}
	}
}

func TestOnlyS3ItselfIsSentAStorageClass(t *testing.T) {
	w := objectWriter{version: object.Version{Attributes: object.Attributes{StorageClass: "STANDARD_IA"}}}
	for endpoint, want := range map[*string]string{nil: "STANDARD_IA", new("http://127.0.0.1:1"): ""} {
		options := s3.Options{BaseEndpoint: endpoint}
		w.withAttributes(&options)
		stack := middleware.NewStack("", smithyhttp.NewStackRequest)
		for _, add := range options.APIOptions {
			if err := add(stack); err != nil {
				t.Fatal(err)
			}
		}
		_, _, err := stack.HandleMiddleware(t.Context(), nil, middleware.HandlerFunc(func(_ context.Context, in any) (any, middleware.Metadata, error) {
			if got := in.(*smithyhttp.Request).Header.Get("X-Amz-Storage-Class"); got != want {
				t.Errorf("the class is %q, want %q", got, want)
			}
			return nil, middleware.Metadata{}, nil
		}))
		if err != nil {
			t.Fatal(err)
		}
	}
}
