package backing_test

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
)

// metadataServer also keeps one attribute of each object.
type metadataServer struct {
	plainServer
	attributes sync.Map
	// apart leaves the attribute to an overwrite that has none.
	apart bool
	// repeatsFirst delivers the write that had the attribute again, just before a read.
	repeatsFirst bool
}

func (s *metadataServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const header = "X-Amz-Meta-Probe"
	sent := r.Header.Get(header)
	kept, has := s.attributes.Load(r.URL.Path)
	switch {
	case sent != "":
		s.attributes.Store(r.URL.Path, sent)
	case r.Method == http.MethodPut && !s.apart && !s.repeatsFirst:
		s.attributes.Delete(r.URL.Path)
	case r.Method == http.MethodGet && has:
		w.Header().Set(header, kept.(string))
		if s.repeatsFirst {
			s.objects.Store(r.URL.Path, []byte("first"))
		}
	}
	s.plainServer.ServeHTTP(w, r)
}

func TestAServerThatKeepsMetadataApartFromTheBytesIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		server *metadataServer
		want   error
	}{
		"in one step":        {&metadataServer{}, nil},
		"a write comes late": {&metadataServer{repeatsFirst: true}, nil},
		"apart":              {&metadataServer{apart: true}, backing.ErrAttributesApart},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			bucket := serve(t, c.server.ServeHTTP)
			vetted := backing.WithVetting(backing.WithRetry(bucket), bucket)
			err := vetted.Vet(ctx, slog.New(slog.DiscardHandler))
			if !errors.Is(err, c.want) || vetted.Passed() != (c.want == nil) {
				t.Errorf("%s: the verdict is %v, and writes pass: %v", name, err, vetted.Passed())
			}
		})
	}
}
