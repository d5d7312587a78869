package s3api_test

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/users"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
	"mayfly/test/memnet"
)

// site is one store in memory, with seams for watching and breaking it.
type site struct {
	log    *commitlog.Log
	t      testing.TB
	store  *store.Store
	other  *store.Store // on the same catalog, as another gateway is
	kv     *countingKV
	tier   *hookedTier
	bucket *backingtest.Fake
}

type countingKV struct {
	catalog.KV
	reads      atomic.Int64
	beforeScan atomic.Pointer[func()]
}

func (kv *countingKV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	kv.reads.Add(1)
	return kv.KV.Get(ctx, keys...)
}

func (kv *countingKV) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	kv.reads.Add(1)
	if hook := kv.beforeScan.Load(); hook != nil {
		(*hook)()
	}
	return kv.KV.Scan(ctx, q)
}

type opener func(ctx context.Context, skim bool) (store.Stream, error)

type hookedTier struct {
	store.Tier
	writes     atomic.Int64
	writeError atomic.Pointer[error]
	open       atomic.Pointer[opener]
}

func (h *hookedTier) Write(ctx context.Context, blob stripe.Blob, by store.Writer, body io.Reader) error {
	h.writes.Add(1)
	if err := h.writeError.Load(); err != nil {
		return *err
	}
	return h.Tier.Write(ctx, blob, by, body)
}

func (h *hookedTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent store.Intent) (store.Stream, error) {
	if open := h.open.Load(); open != nil {
		return (*open)(ctx, intent.Skim)
	}
	return h.Tier.Open(ctx, blobs, offset, length, intent)
}

func newSite(t testing.TB) *site {
	rig := storetest.New(t)
	s := &site{t: t, log: rig.CommitLog, other: rig.Store, bucket: rig.Backing, kv: &countingKV{KV: rig.KV}, tier: &hookedTier{Tier: storetest.Tier{Bucket: rig.Backing}}}
	s.store = store.New(store.Config{Catalog: catalog.New(s.kv), CommitLog: rig.CommitLog, Tier: s.tier})
	return s
}

// gateway starts a server, and returns a client of it that signs as "ada".
func (s *site) gateway(adjust ...func(*s3api.Config)) client {
	l := memnet.Listen(s.t)
	config := s3api.Config{Store: s.store, KMS: storetest.NoKMS{}, AllowWrite: func() error { return nil }, Logger: slog.New(slog.DiscardHandler), Users: []users.User{
		{Name: "ada", AccessKey: "ada", SecretKey: "ada-secret"},
		{Name: "ada", AccessKey: "ada-reads", SecretKey: "ada-reads-secret", ReadOnly: true},
		{Name: "bob", AccessKey: "bob", SecretKey: "bob-secret"},
		{Name: "ci", AccessKey: "ci", SecretKey: "ci-secret", Buckets: []string{"bkt"}},
	}}
	for _, change := range adjust {
		change(&config)
	}
	server, err := s3api.New(config)
	must(s.t, err)
	ctx, stop := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(ctx, l) })
	transport := &http.Transport{DisableCompression: true, DialContext: memnet.Dial}
	s.t.Cleanup(func() { transport.CloseIdleConnections(); running.Wait() })
	return client{t: s.t, url: "http://" + l.Addr().String(), key: "ada", http: &http.Client{Transport: transport}, stop: stop, server: server}
}

// withBucket returns a client of a new site, which has a bucket "bkt".
func withBucket(t testing.TB, adjust ...func(*s3api.Config)) (*site, client) {
	s := newSite(t)
	c := s.gateway(adjust...)
	c.do("PUT /bkt", "").is("200")
	return s, c
}

type client struct {
	t    testing.TB
	url  string
	key  string // empty is anonymous
	http *http.Client
	stop func()

	server   *s3api.Server
	expiring aws.Credentials // used in place of key, if set
}

func (c client) as(key string) client {
	c.key = key
	return c
}

// request builds and signs "METHOD /target", with headers as "Name: value".
func (c client) request(line, body string, headers ...string) *http.Request {
	c.t.Helper()
	method, target, _ := strings.Cut(line, " ")
	r, err := http.NewRequestWithContext(c.t.Context(), method, c.url+target, strings.NewReader(body))
	must(c.t, err)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "Host" {
			r.Host = value
		} else {
			r.Header.Set(name, value)
		}
	}
	c.sign(r)
	return r
}

func (c client) sign(r *http.Request) {
	if c.key != "" {
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		must(c.t, signer.SignHTTP(c.t.Context(), cmp.Or(c.expiring, aws.Credentials{AccessKeyID: c.key, SecretAccessKey: c.key + "-secret"}),
			r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()))
	}
}

func (c client) do(line, body string, headers ...string) answer {
	c.t.Helper()
	response, err := c.http.Do(c.request(line, body, headers...))
	must(c.t, err)
	return read(c.t, line, response)
}

func (c client) dial() net.Conn {
	conn, err := memnet.Dial(c.t.Context(), "tcp", strings.TrimPrefix(c.url, "http://"))
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	must(c.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

type answer struct {
	t      testing.TB
	asked  string
	status int
	header http.Header
	body   string
}

func read(t testing.TB, asked string, response *http.Response) answer {
	t.Helper()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return answer{t, asked, response.StatusCode, response.Header, string(body)}
}

// is expects "STATUS" or "STATUS Code".
func (a answer) is(want string) answer {
	a.t.Helper()
	got := fmt.Sprint(a.status)
	if a.status >= 400 {
		got = strings.TrimSpace(got + " " + a.all("Code"))
	}
	if got != want {
		a.t.Errorf("%.80s: got %s, want %s\n%.400s", a.asked, got, want, a.body)
	}
	return a
}

func (a answer) holds(body string) answer {
	a.t.Helper()
	if a.body != body {
		a.t.Errorf("%.80s: got %d bytes %.200q, want %d bytes %.200q", a.asked, len(a.body), a.body, len(body), body)
	}
	return a
}

// has expects headers, as "Name: value". No value means absent.
func (a answer) has(headers ...string) answer {
	a.t.Helper()
	for _, header := range headers {
		if name, want, _ := strings.Cut(header, ": "); a.header.Get(name) != want {
			a.t.Errorf("%s: %s is %q, want %q", a.asked, name, a.header.Get(name), want)
		}
	}
	return a
}

// all joins the text of the elements with a name.
func (a answer) all(name string) string {
	var texts []string
	for _, match := range regexp.MustCompile("<"+name+">([^<]*)</").FindAllStringSubmatch(a.body, -1) {
		texts = append(texts, strings.ReplaceAll(match[1], "&quot;", `"`))
	}
	return strings.Join(texts, " ")
}

// says expects elements, as "Name: text text".
func (a answer) says(elements ...string) answer {
	a.t.Helper()
	for _, element := range elements {
		if name, want, _ := strings.Cut(element, ": "); a.all(name) != want {
			a.t.Errorf("%s: <%s> is %q, want %q", a.asked, name, a.all(name), want)
		}
	}
	return a
}

func etagOf(body string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(body))) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
