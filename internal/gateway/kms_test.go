package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestAGatewayLearnsOfAKMSKeyThatTheBucketNoLongerUses(t *testing.T) {
	rig := storetest.New(t)
	start := func(algorithm string) *gateway {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			w.Header().Set("ETag", `"1"`)
			w.Header().Set(object.EncryptionHeader, algorithm)
		}))
		t.Cleanup(server.Close)
		bucket := backing.NewS3(backing.Config{
			Endpoint: server.URL, Region: "us-east-1", Bucket: "bucket", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
		})
		if _, err := backing.DefaultEncryption(t.Context(), bucket); err != nil {
			t.Fatal(err)
		}
		return &gateway{store: rig.Store, kms: &kmsUse{bare: bucket}}
	}
	before, after := start("aws:kms"), start("AES256")
	if !before.kms.InUse() || after.kms.InUse() {
		t.Fatal("a gateway does not go by its bucket's answers")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*kmsNoteEvery)
	defer cancel()
	for _, g := range []*gateway{before, after} {
		if err := g.shareKMSUse(ctx); err != nil || !g.kms.InUse() {
			t.Errorf("KMS is not in use: %v", err)
		}
	}
}
