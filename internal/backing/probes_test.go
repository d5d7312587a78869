package backing_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
)

func TestAProbeThatWasLeftBehindFailsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deleted atomic.Bool
		bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			switch {
			case r.URL.Query().Has("delete"):
				deleted.Store(true)
				io.WriteString(w, "<DeleteResult/>")
			case r.Method == http.MethodHead:
				w.Header().Set("Content-Length", "5000000")
			case r.Header.Get("If-None-Match") != "":
				w.WriteHeader(http.StatusPreconditionFailed)
				io.WriteString(w, "<Error><Code>PreconditionFailed</Code></Error>")
			}
		})
		if err := backing.ProbeSegment(t.Context(), bucket); err != nil || !deleted.Load() {
			t.Errorf("the probe got %v; the key was deleted: %v", err, deleted.Load())
		}
	})
}
