package linked

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"mayfly/internal/datapath/spool"
)

type anyBytes struct{}

func (anyBytes) Read(p []byte) (int, error) { return len(p), nil }

func TestAPutOfOver256MiBIsSentAgainIfTheDiskHasAmpleRoom(t *testing.T) {
	const size = 257 << 20
	var puts, stored atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", "1")
		if r.Method != http.MethodPut {
			return
		}
		n, _ := io.Copy(io.Discard, r.Body)
		if stored.Store(n); puts.Add(1) == 1 {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	}))
	defer server.Close()
	b := linkTo(t, server.URL, new(net.Dialer).DialContext, nil)
	for limit, want := range map[int64]error{16 * size: nil, 4 * size: errNotKept} {
		puts.Store(0)
		b.set.config.Spool = &spool.Disk{Dir: t.TempDir(), Limit: limit}
		_, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(io.LimitReader(anyBytes{}, size), size), patientClient())
		if err != want || stored.Load() != size {
			t.Errorf("with a disk of %d bytes it got %v, and the bucket %d bytes", limit, err, stored.Load())
		}
	}
}
