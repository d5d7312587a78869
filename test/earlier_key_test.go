package test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mayfly/internal/object"
	"mayfly/lab/cluster/labtest"
)

// keyedBucket stands before a server, and refuses to read what was written under a KMS key that has been disabled since.
type keyedBucket struct {
	*httputil.ReverseProxy
	current, firstEnabled atomic.Int64
	keys                  sync.Map // by path
}

func startKeyedBucket(t *testing.T, host string) (_ *keyedBucket, url string) {
	b := &keyedBucket{}
	b.ReverseProxy = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", host },
		ModifyResponse: func(r *http.Response) error {
			if r.Request.Method == http.MethodPut && r.StatusCode == http.StatusOK {
				b.keys.Store(r.Request.URL.Path, b.current.Load())
			}
			if key, known := b.keys.Load(r.Request.URL.Path); known {
				r.Header.Set(object.EncryptionHeader, "aws:kms")
				r.Header.Set(object.EncryptionKeyHeader, fmt.Sprint("arn:aws:kms:us-east-1:1:key/", key))
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	return b, server.URL
}

func (b *keyedBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if key, known := b.keys.Load(r.URL.Path); known && r.Method == http.MethodGet && key.(int64) < b.firstEnabled.Load() {
		http.Error(w, "<Error><Code>KMS.DisabledException</Code></Error>", http.StatusBadRequest)
		return
	}
	b.ReverseProxy.ServeHTTP(w, r)
}

// awaitCheckpoint returns once some checkpoint has both a part and its manifest under the current key. A manifest
// alone may be the late copy of the checkpoint before.
func (b *keyedBucket) awaitCheckpoint(t *testing.T) {
	labtest.Eventually(t, patience, func() error {
		for path, key := range b.keys.Range {
			rest, isPart := strings.CutPrefix(path.(string), "/mayfly/checkpoint-parts/")
			number, _, _ := strings.Cut(rest, "/")
			if ofManifest, _ := b.keys.Load("/mayfly/checkpoints/" + number); isPart && key == b.current.Load() && ofManifest == key {
				return nil
			}
		}
		return errors.New("no checkpoint is under the default key")
	})
}

func TestAStoreOutlastsTheEarlierKeyOfItsOwnRecord(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly")
	s.startScheduler("")
	keyed, url := startKeyedBucket(t, s.ip+":9200")
	var kills []func()
	restart := func() {
		for _, kill := range kills {
			kill()
		}
		for port, arguments := range map[int]string{2380: memberArguments(0), 2381: memberArguments(1), 2382: memberArguments(2), 9090: s.gatewayArguments(0)} {
			kills = append(kills, s.start(port, "mayfly", strings.Replace(arguments, "http://IP:9200", url, 1)))
		}
		s.awaitGateway(0)
	}
	restart()
	e, data := s.client(9000), randomBytes(mb)
	e.makeBucket(t)
	for range 2 { // the first key has only the log under it, and the second a checkpoint too
		keyed.firstEnabled.Store(keyed.current.Add(1))
		labtest.Eventually(t, patience, func() error { return e.put(t.Context(), "key", data) })
		keyed.awaitCheckpoint(t)
	}
	restart()
	e.eventuallyHolds(t, "key", data)
}
