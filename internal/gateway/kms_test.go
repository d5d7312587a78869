package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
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
		return &gateway{store: rig.Store, kms: &kmsUse{bare: bucket, store: rig.Store}}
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

// retiredKey is a bucket that refuses the key of some objects.
type retiredKey struct {
	backing.Bucket
	under []string
}

func (b retiredKey) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if slices.Contains(b.under, key) {
		return nil, object.ErrKeyRefused
	}
	return b.Bucket.GetRange(ctx, key, offset, length)
}

func TestTinyObjectsOfAnEarlierReleaseStayWithTheKeyOfTheUpgrade(t *testing.T) {
	for note, want := range map[string]error{"in use": object.ErrKeyRefused, tinyInSegments: nil} {
		rig := storetest.New(t)
		upgraded := &gateway{store: rig.Store, kms: &kmsUse{bucket: rig.Backing, store: rig.Store}}
		if err := errors.Join(rig.ReplaceNote(t.Context(), catalog.KMSNote, "", note), upgraded.shareKMSUse(t.Context())); err != nil {
			t.Fatal(err)
		}
		later := &kmsUse{bucket: retiredKey{rig.Backing, rig.Backing.Keys()}}
		if err := later.TryRead(t.Context()); !errors.Is(err, want) {
			t.Errorf("with the note %q, the question about tiny objects gets %v", note, err)
		}
	}
}

func TestAFullCatalogTakesTheNoteThatKMSIsInUse(t *testing.T) {
	if catalog.Grows(catalog.ReplaceNote{Name: catalog.KMSNote, New: tinyInSegments}) {
		t.Error("it would be refused")
	}
}
