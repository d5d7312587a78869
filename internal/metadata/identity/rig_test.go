package identity_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/time/rate"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

const trip = 20 * time.Millisecond

// server speaks S3 in memory, on the fake clock. Its disk can be changed while it runs.
type server struct {
	disk  atomic.Pointer[backingtest.Fake]
	delay atomic.Int64 // is added to each trip
	// limit, if set, is the rate limit for HEADs.
	limit   atomic.Pointer[rate.Limiter]
	refused atomic.Int64
	// hidesSegments refuses a HEAD of any key that exists.
	hidesSegments atomic.Bool
	// hangsOnce leaves the next HEAD without an answer.
	hangsOnce atomic.Bool
	// isLab has the server answer as the lab's does.
	isLab    atomic.Bool
	listener *backingtest.Listener
	web      *http.Server
}

func startServer(t *testing.T, disk *backingtest.Fake) *server {
	s := &server{listener: backingtest.Listen(1 << 16)}
	s.disk.Store(disk)
	s.web = &http.Server{Handler: s}
	go s.web.Serve(s.listener)
	t.Cleanup(func() {
		time.Sleep(time.Minute) // for the looks under way
		s.web.Close()
	})
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	time.Sleep(trip + time.Duration(s.delay.Load()))
	if s.isLab.Load() {
		w.Header().Set(backing.LabHeader, "objectserver")
	}
	disk := s.disk.Load()
	key := strings.TrimPrefix(r.URL.Path, "/bucket/")
	switch limit := s.limit.Load(); {
	case r.Method == http.MethodHead && limit != nil && !limit.Allow():
		s.refused.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.Method == http.MethodHead && s.hangsOnce.Swap(false):
		<-r.Context().Done()
	case r.Method == http.MethodPut:
		disk.Put(r.Context(), key, backing.AnyEncryption, body)
		w.Header().Set("ETag", `"1"`)
	case r.Method == http.MethodPost:
		disk.Delete(r.Context(), regexp.MustCompile("<Key>(.*)</Key>").FindStringSubmatch(string(body))[1])
		io.WriteString(w, "<DeleteResult/>")
	case r.URL.Query().Has("list-type"):
		page, _ := disk.List(r.Context(), r.FormValue("prefix"), r.FormValue("start-after"))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated>", page.More)
		for _, entry := range page.Entries {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", entry.Key, entry.Size)
		}
		io.WriteString(w, "</ListBucketResult>")
	default:
		data, err := disk.Get(r.Context(), key)
		if errors.Is(err, backingtest.ErrInjected) {
			http.Error(w, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
			return
		}
		if err != nil {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			return
		}
		if r.Method == http.MethodHead && s.hidesSegments.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, data))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(string(data)))
	}
}

// address leads new connections to a server. Open ones stay where they are.
type address struct{ atomic.Pointer[server] }

func addressOf(s *server) *address {
	a := &address{}
	a.Store(s)
	return a
}

// node is a Way, and what it was told to exit for.
type node struct {
	*identity.Way
	exit atomic.Pointer[error]
}

func startNode(t *testing.T, addresses ...*address) *node {
	var servers []backing.Bucket
	for _, a := range addresses {
		servers = append(servers, backing.NewS3(backing.Config{
			Endpoint: "http://s3.test", Region: "us-east-1", Bucket: "bucket",
			Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
			Dial:        func(ctx context.Context, _, _ string) (net.Conn, error) { return a.Load().listener.DialContext(ctx) },
		}))
	}
	n := &node{}
	n.Way = identity.NewWay(backing.Spread(servers...), identity.Store{Bucket: "bucket"}, func(err error) { n.exit.Store(&err) })
	must(t, n.Bucket.Put(t.Context(), "first", backing.AnyEncryption))
	time.Sleep(time.Millisecond)
	return n
}

// newStore returns the disk of a store with an id of its own, and one entry.
func newStore(t *testing.T) *backingtest.Fake {
	disk := backingtest.New()
	_, err := identity.Epochs{}.Append(t.Context(), disk, identity.EpochRecord{})
	must(t, err)
	must(t, disk.Put(t.Context(), "log/1", backing.AnyEncryption))
	return disk
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func copyOf(t *testing.T, original *backingtest.Fake) *backingtest.Fake {
	replica := backingtest.New()
	for _, key := range original.Keys() {
		data, err := original.Get(t.Context(), key)
		must(t, errors.Join(err, replica.Put(t.Context(), key, backing.AnyEncryption, data)))
	}
	return replica
}
