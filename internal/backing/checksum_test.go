package backing_test

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
)

// plainServer keeps objects. Like a real one, it can tell a changed body only by its checksum.
type plainServer struct {
	objects          sync.Map
	ignoresChecksums bool
	// onTheWay, if set, changes the body of each PUT.
	onTheWay func([]byte) []byte
}

func (s *plainServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	stored, exists := s.objects.Load(r.URL.Path)
	switch {
	case r.Method == http.MethodPost:
		io.WriteString(w, "<DeleteResult/>")
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") == "*":
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		s.put(w, r, body)
	case exists:
		w.Write(stored.([]byte))
	default:
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
	}
}

func (s *plainServer) put(w http.ResponseWriter, r *http.Request, body []byte) {
	if s.onTheWay != nil {
		body = s.onTheWay(body)
	}
	sum := binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	claimed := r.Header.Get("X-Amz-Checksum-Crc32c")
	if !s.ignoresChecksums && claimed != "" && claimed != base64.StdEncoding.EncodeToString(sum) {
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, "<Error><Code>BadDigest</Code></Error>")
		return
	}
	s.objects.Store(r.URL.Path, body)
}

func TestABodyThatIsCutOrChangedOnTheWayIsNotStored(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"cut":     func(body []byte) []byte { return body[:len(body)/2] },
		"changed": func(body []byte) []byte { return append([]byte{body[0] ^ 1}, body[1:]...) },
	} {
		synctest.Test(t, func(t *testing.T) {
			server := &plainServer{}
			bucket := serve(t, server.ServeHTTP)
			if err := bucket.Put(t.Context(), "segment", backing.AnyEncryption, []byte("two "), []byte("buffers")); err != nil {
				t.Fatal(err)
			}
			server.onTheWay = harm
			putErr := bucket.Put(t.Context(), "segment", backing.AnyEncryption, []byte("two "), []byte("buffers"))
			kept, _ := bucket.Get(t.Context(), "segment")
			if putErr == nil || string(kept) != "two buffers" {
				t.Errorf("%s: Put gave %v, and the bucket holds %q", name, putErr, kept)
			}
			if bucket.Create(t.Context(), "entry", []byte("commands")) == nil {
				t.Errorf("%s: Create succeeded", name)
			}
		})
	}
}

func TestEveryServerMustVerifyChecksums(t *testing.T) {
	for ignores, want := range map[bool]error{false: nil, true: backing.ErrUnchecked} {
		synctest.Test(t, func(t *testing.T) {
			first := &plainServer{}
			second := &plainServer{ignoresChecksums: ignores}
			bucket := backing.Spread(serve(t, first.ServeHTTP), serve(t, second.ServeHTTP))
			vetted := backing.WithVetting(backing.WithRetry(bucket), bucket)
			err := vetted.Vet(t.Context(), slog.New(slog.DiscardHandler))
			if !errors.Is(err, want) || vetted.Passed() == ignores {
				t.Errorf("a server ignores checksums: %v; verdict %v", ignores, err)
			}
		})
	}
}

func TestEveryServerMustHonourConditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &plainServer{}, &plainServer{}
		bucket := backing.Spread(serve(t, first.ServeHTTP), serve(t, func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("If-None-Match")
			second.ServeHTTP(w, r)
		}))
		err := backing.WithVetting(backing.WithRetry(bucket), bucket).Vet(t.Context(), slog.New(slog.DiscardHandler))
		if !errors.Is(err, backing.ErrUnconditional) {
			t.Errorf("verdict: %v", err)
		}
	})
}

func TestAServerThatFailsInAnyRhythmIsNotTakenForASidecar(t *testing.T) {
	for period := int64(2); period < 6; period++ {
		synctest.Test(t, func(t *testing.T) {
			var heads atomic.Int64
			server := &plainServer{}
			bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead && (heads.Add(1) < 40 || heads.Load()%period != 0) {
					w.WriteHeader(http.StatusInternalServerError)
					return
				}
				server.ServeHTTP(w, r)
			})
			if err := backing.WithVetting(backing.WithRetry(bucket), bucket).Vet(t.Context(), slog.New(slog.DiscardHandler)); err != nil || heads.Load() < 40 {
				t.Errorf("with one answer in %d, after %d: %v", period, heads.Load(), err)
			}
		})
	}
}

func TestAServerMayRefuseToCopyInAnyWords(t *testing.T) {
	for status, refuses := range map[int]bool{400: true, 403: true, 405: true, 501: true, 500: false, 503: false} {
		synctest.Test(t, func(t *testing.T) {
			bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
			if err := backing.CopySegment(t.Context(), bucket, bucket, "00/segment", 0); errors.Is(err, backing.ErrRejected) != refuses {
				t.Errorf("%d gives %v", status, err)
			}
		})
	}
}

func TestACopiedSegmentReplacesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, began := serve(t, (&plainServer{}).ServeHTTP), time.Now()
		if err := bucket.Put(t.Context(), "00/segment", backing.AnyEncryption, []byte("sound")); err != nil {
			t.Fatal(err)
		}
		err := backing.RetryLong(t.Context(), func() error { return backing.CopySegment(t.Context(), bucket, bucket, "00/segment", 0) })
		if !errors.Is(err, backing.ErrExists) || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestAServerMustShowThatItsCopiesReplaceNothing(t *testing.T) {
	for ignores, want := range map[bool]error{false: nil, true: backing.ErrRejected} {
		synctest.Test(t, func(t *testing.T) {
			first, second := &plainServer{}, &plainServer{}
			bucket := backing.Spread(serve(t, first.ServeHTTP), serve(t, func(w http.ResponseWriter, r *http.Request) {
				if ignores && r.Header.Get("X-Amz-Copy-Source") != "" {
					io.WriteString(w, "<CopyObjectResult/>")
					return
				}
				second.ServeHTTP(w, r)
			}))
			if err := backing.CheckCopies(t.Context(), bucket); !errors.Is(err, want) {
				t.Errorf("a server ignores the condition: %v; verdict %v", ignores, err)
			}
		})
	}
}
