package store_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// The bucket holds every segment, and has encrypted none.
func TestAPartThatLacksItsUploadsEncryptionIsNotListed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1000000") }))
	defer server.Close()
	bucket := backing.NewS3(backing.Config{
		Endpoint: server.URL, Region: "us-east-1", Bucket: "b", Stall: time.Minute,
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	})
	s := newScene(t)
	lister := store.New(store.Config{Catalog: s.Catalog, CommitLog: s.CommitLog, Tier: storetest.Tier{Bucket: bucket}})
	for encryption, want := range map[object.Encryption]int{{}: 1, {Algorithm: "AES256"}: 0} {
		id, err := s.CreateUpload(t.Context(), s.full, object.Upload{Key: "k", Attributes: object.Attributes{}.WithEncryption(encryption)})
		must(t, err)
		content, _ := object.UploadContent(id)
		part := object.Part{Number: 1, Size: striped, Blob: stripe.NewPart(content, 1, striped, storetest.Tier{}.PartShape(1, striped))}
		_, err = s.CommitLog.Commit(t.Context(), catalog.AnnouncePart{Bucket: s.full, Key: "k", ID: id, Part: part})
		must(t, err)
		_, parts, _, err := lister.Parts(t.Context(), s.full, "k", id, 0, 10)
		if err != nil || len(parts) != want {
			t.Errorf("with the encryption %v, %d parts are listed: %v", encryption, len(parts), err)
		}
	}
}
