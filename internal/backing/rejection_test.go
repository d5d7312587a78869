package backing_test

import (
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
)

// vetRejecting vets two servers that answer 403 to the requests whose numbers rejects picks. It returns how many they got.
func vetRejecting(t *testing.T, rejects func(nth int64) bool) (requests int64, passed bool, err error) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int64
		server := func() *backing.S3 {
			plain := &plainServer{}
			return serve(t, func(w http.ResponseWriter, r *http.Request) {
				if rejects(count.Add(1)) {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				plain.ServeHTTP(w, r)
			})
		}
		bucket := backing.Spread(server(), server())
		vetted := backing.WithVetting(backing.WithRetry(bucket), bucket)
		err = vetted.Vet(t.Context(), slog.New(slog.DiscardHandler))
		requests, passed = count.Load(), vetted.Passed()
	})
	return requests, passed, err
}

func TestVettingFailsOnlyIfTheBucketKeepsRejectingIt(t *testing.T) {
	requests, passed, err := vetRejecting(t, func(int64) bool { return false })
	if !passed {
		t.Fatal(err)
	}
	for rejected := range requests {
		if _, passed, err := vetRejecting(t, func(nth int64) bool { return nth == rejected+1 }); !passed {
			t.Errorf("with only request %d rejected: %v", rejected+1, err)
		}
	}
	if _, passed, err := vetRejecting(t, func(int64) bool { return true }); passed || !errors.Is(err, backing.ErrRejected) {
		t.Errorf("with all rejected, it has passed: %v, with %v", passed, err)
	}
}
