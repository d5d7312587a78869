package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/internal/stripe"
	"mayfly/lab/cluster/labtest"
)

// lastEntry stands before a bucket. Once it is armed with a key, it lets the log go on only up to the first entry that names that.
type lastEntry struct {
	mu       sync.Mutex
	key      string
	number   string // of that entry
	segments []string
}

func (l *lastEntry) arm(key string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.key, l.number = key, ""
}

func (l *lastEntry) lets(path string, body []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	folder, number, _ := strings.Cut(path, "/")
	if _, isSegment := stripe.ParseSegmentKey(path); isSegment && l.key != "" {
		l.segments = append(l.segments, path)
	}
	if l.key == "" || folder != "log" && folder != "log-copies" {
		return true
	}
	if l.number == "" && bytes.Contains(body, []byte(l.key)) {
		l.number = number
	}
	return l.number == "" || number <= l.number
}

func (l *lastEntry) serve(t *testing.T, host string) (url string) {
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", host },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || r.Method == http.MethodPut && !l.lets(strings.TrimPrefix(r.URL.Path, "/mayfly/"), body) {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		if len(body) > 0 {
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// The log takes no entry after the write's intent, so the write is acknowledged in one trip or not at all.
func TestANewKeyOutlivesItsCatalogInOneTripAndIsNeverLostInSilence(t *testing.T) {
	t.Parallel()
	s, gate := newSite(t), &lastEntry{}
	s.start(9200, "mayfly-lab", "objectserver --listen IP:9200 --dir data --panel panel --bucket mayfly --profile brief")
	direct := strings.NewReplacer("http://IP:9200", gate.serve(t, s.ip+":9200")+" --backing-is-s3").Replace
	var kills []func()
	start := func(disks string) {
		for i := range 3 {
			kills = append(kills, s.start(2380+i, "mayfly", fmt.Sprint(direct(memberArguments(i)), " --dir ", disks, "/", i)))
		}
		kills = append(kills, s.start(9090, "mayfly", direct(s.gatewayArguments(0))+" --max-instances 0"))
		s.awaitGateway(0)
	}
	disks, e, data := t.TempDir(), s.client(9000), randomBytes(50_000)
	start(disks)
	e.makeBucket(t)

	// lastWrite has a key acknowledged, and then cuts the power.
	lastWrite := func(key string, losesBytes bool) {
		labtest.Eventually(t, patience, func() error { // a gateway whose looks are late takes the second trip, and fails
			gate.arm("")
			if _, err := e.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key}); err != nil {
				return err
			}
			gate.arm(key)
			return e.put(t.Context(), key, data)
		})
		for _, kill := range kills {
			kill()
		}
		gate.arm("")
		if losesBytes {
			_, err := s.client(9200).DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("mayfly"), Key: &gate.segments[len(gate.segments)-1]})
			must(t, err)
		}
	}

	lastWrite("whole without notes", false)
	disks = t.TempDir()
	start(disks)
	e.eventuallyHolds(t, "whole without notes", data)

	lastWrite("lost with notes", true)
	start(disks)
	if err := e.holds(t.Context(), "lost with notes", data); httpStatus(err) != http.StatusForbidden {
		t.Errorf("a key whose claim the members have noted is not in doubt: %v", err)
	}

	lastWrite("lost without notes", true)
	start(t.TempDir())
	expectGone(t, e, "lost without notes")
	labtest.Eventually(t, patience, func() error {
		status, err := admin.Client{AdminURL: s.url(9090)}.Status(t.Context())
		if err == nil && !slices.ContainsFunc(status.Problems, func(p health.Problem) bool {
			return p.Kind == health.KeysMissing && strings.Contains(p.What, "/lost without notes")
		}) {
			err = fmt.Errorf("the status has only %v", status.Problems)
		}
		return err
	})
}
