package export

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

// plainBucket accepts every write, unless meddle has answered it.
func plainBucket(t *testing.T, meddle func(http.ResponseWriter, *http.Request) (answered bool)) *Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		switch {
		case meddle(w, r):
		case r.Method == http.MethodPost:
			io.WriteString(w, "<Result><UploadId>1</UploadId><ETag>1</ETag></Result>")
		default:
			w.Header().Set("ETag", `"1"`)
		}
	}))
	t.Cleanup(server.Close)
	bare := backing.NewS3(backing.Config{
		Endpoint: server.URL, Region: "us-east-1", Bucket: "plain", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	})
	return &Bucket{uplink: backing.NewUplink(), client: backing.ClientOf(bare), reader: bare, name: "plain"}
}

// writeBytes writes an object in parts of one byte.
func writeBytes(t *testing.T, b *Bucket, v object.Version) {
	w, err := b.Create(t.Context(), v)
	must(t, err)
	for i := range v.Size {
		must(t, w.Write(t.Context(), Part{Number: int32(i + 1), Offset: i, Size: 1, Data: [][]byte{{0}}}))
	}
	must(t, w.Finish(t.Context()))
}

func TestACompleteThatEndsWithoutADocumentIsSentAgain(t *testing.T) {
	var completes atomic.Int64
	b := plainBucket(t, func(w http.ResponseWriter, r *http.Request) bool {
		aborts := r.Method == http.MethodPost && r.URL.Query().Has("uploadId") && completes.Add(1) == 1
		if aborts {
			io.WriteString(w, `<?xml version="1.0" encoding="UTF-8"?>   `)
		}
		return aborts
	})
	writeBytes(t, b, object.Version{Key: "k", Size: 2})
	if completes.Load() < 2 {
		t.Error("the object counts as written")
	}
}

func TestAnObjectKeepsItsContentTypeAlsoIfThatIsTheDefault(t *testing.T) {
	for want, headers := range map[string]map[string]string{"binary/octet-stream": nil, "text/plain": {"content-type": "text/plain"}} {
		writeBytes(t, plainBucket(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if got := r.Header.Get("Content-Type"); got != want {
				t.Errorf("the type is %q, want %q", got, want)
			}
			return false
		}), object.Version{Key: "k", Size: 1, Attributes: object.Attributes{Headers: headers}})
	}
}

// expectHas asks about a version in buckets that have its metadata, each with some bytes and an ETag.
func expectHas(t *testing.T, v object.Version, cases map[[2]string]bool) {
	for found, want := range cases {
		b := plainBucket(t, func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("X-Amz-Meta-"+originName, string(originOf(v)))
			w.Header().Set("ETag", `"`+found[1]+`"`)
			if found[1] == "kms" {
				w.Header().Set(object.EncryptionHeader, "aws:kms")
			}
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(found[0]))
			return true
		})
		if has, err := b.Has(t.Context(), v); has != want || errors.Is(err, errOccupied) == want {
			t.Errorf("with the bytes and ETag %q: %v, %v", found, has, err)
		}
		b.Overwrite = true
		if has, err := b.Has(t.Context(), v); err != nil || has != want {
			t.Errorf("with the bytes and ETag %q, and Overwrite: %v, %v", found, has, err)
		}
	}
}

func TestAnObjectThatHasKeptOnlyItsMetadataIsNotThereAlready(t *testing.T) {
	v := object.Version{Key: "k", Size: 1, Digest: object.Digest{ETag: fmt.Sprintf("%x", md5.Sum([]byte("a")))}}
	expectHas(t, v, map[[2]string]bool{
		{"a", v.ETag}: true, {"a", "bb-2"}: true, {"a", "kms"}: true, {"aa", "bb-2"}: false, {"b", "bb"}: false, {"b", "bb-2"}: false, {"b", "kms"}: false,
	})
}

func TestOtherBytesOfTheSameSizeDoNotPassForAnObjectInParts(t *testing.T) {
	first, second := md5.Sum([]byte("ab")), md5.Sum([]byte("c"))
	v := object.Version{Key: "k", Size: 3, Parts: []object.Part{{Size: 2}, {Size: 1}}}
	v.ETag = fmt.Sprintf("%x-2", md5.Sum(append(first[:], second[:]...)))
	expectHas(t, v, map[[2]string]bool{{"abc", "other-2"}: true, {"abc", "other"}: true, {"abd", "other-2"}: false, {"xbc", "other"}: false})
}

func TestAnObjectThatNoExportHasWrittenIsReplacedOnlyOnRequest(t *testing.T) {
	v := object.Version{Key: "k", Size: 1, Digest: object.Digest{ETag: "ours"}}
	for _, c := range []struct {
		status         int
		etag           string
		has, isRefused bool
	}{{200, "theirs", false, true}, {403, "", false, true}, {200, "ours", true, false}, {404, "", false, false}} {
		b := plainBucket(t, func(w http.ResponseWriter, r *http.Request) bool {
			if strings.Contains(r.URL.Path, originFolder) {
				http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
				return true
			}
			w.Header().Set("ETag", `"`+c.etag+`"`)
			w.Header().Set("Content-Length", "1")
			w.WriteHeader(c.status)
			return true
		})
		if has, err := b.Has(t.Context(), v); has != c.has || (err != nil) != c.isRefused {
			t.Errorf("%+v: %v, %v", c, has, err)
		}
		b.Overwrite = true
		if has, err := b.Has(t.Context(), v); has || err != nil {
			t.Errorf("%+v, with Overwrite: %v, %v", c, has, err)
		}
	}
}
