package backing_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

// sampleServer holds one sample, and reports its default encryption for whatever is written.
type sampleServer struct {
	applies, stored string // algorithms
	key             string
	readStatus      int
}

func (s *sampleServer) serve(w http.ResponseWriter, r *http.Request) {
	io.Copy(io.Discard, r.Body)
	key := strings.TrimPrefix(r.URL.Path, "/bucket/")
	switch {
	case r.URL.Query().Has("prefix"):
		fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s</Key></Contents><Contents><Key>encryptions/stray</Key></Contents></ListBucketResult>", s.key)
	case r.Method == http.MethodGet && key != s.key:
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
	case r.Method == http.MethodGet:
		w.Header().Set(object.EncryptionHeader, s.stored)
		w.WriteHeader(s.readStatus)
		io.WriteString(w, "x")
	case key == s.key && r.Header.Get("If-None-Match") == "*":
		w.WriteHeader(http.StatusPreconditionFailed)
		io.WriteString(w, "<Error><Code>PreconditionFailed</Code></Error>")
	default:
		w.Header().Set(object.EncryptionHeader, s.applies)
		if strings.HasPrefix(key, "encryptions/") {
			s.key = key
			s.stored = s.applies
		}
	}
}

func TestASampleShowsThatACopyHasLostAnEncryption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		aes := object.Encryption{Algorithm: "AES256"}
		server := &sampleServer{applies: aes.Algorithm, readStatus: http.StatusPartialContent}
		bucket := serve(t, server.serve)
		expect := func(when string, want bool) {
			offered, err := backing.OfferEncryption(t.Context(), bucket)
			if offered != aes || err != nil {
				t.Fatalf("%s, %v is on offer: %v", when, offered, err)
			}
			lost, err := backing.FindLostEncryptions(t.Context(), bucket)
			if lost.Has(aes) != want || (lost != "") != want || lost.Has(object.Encryption{Algorithm: "aws:kms"}) || err != nil {
				t.Errorf("%s, %q are lost: %v", when, lost, err)
			}
		}
		expect("at first", false)
		server.stored = ""
		expect("after a move, and with the old default again", true)
		server.stored = aes.Algorithm
		expect("after a move back", false)
		for _, server.readStatus = range []int{http.StatusForbidden, http.StatusInternalServerError} {
			expect("with a sample that cannot be read", false)
		}
	})
}
