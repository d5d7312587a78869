package export

import (
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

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
