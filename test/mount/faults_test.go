package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mayfly/internal/protocol"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// spy stands between a mount and the cluster's agent.
type spy struct {
	url         string
	sent        atomic.Int64           // bytes of the PUTs that have been answered
	changes     atomic.Int64           // requests that would take effect
	forgets     atomic.Bool            // it answers as an agent that has been restarted, and holds no version
	failing     atomic.Pointer[string] // ranges of the hold with this id get 503
	held        atomic.Pointer[string] // the id of the latest hold
	beforeRange atomic.Pointer[func()] // is called once, before a range is passed on
	deniesGets  atomic.Bool
	// passesForDirect has a mount believe that nothing lies between it and the agent. muted loses interim answers.
	passesForDirect, muted atomic.Bool
	// afterChange is called once, before the answer to a change that has taken effect is passed on.
	afterChange   atomic.Pointer[func() (lose bool)]
	beforeChange  atomic.Pointer[func()] // is called once, before a request that would take effect is passed on
	beforeListing atomic.Pointer[func()] // is called before each listing is passed on
	// The next request that would take effect gets this answer, after it has been passed on if it is to be.
	next atomic.Pointer[mishap]
}

type mishap struct {
	passedOn bool
	status   int
	code     string

	meanwhile func() // is called before the answer
	// breaks has the connection break in place of an answer. Unless the agent's interim answers are heard, they are lost too.
	breaks, heard bool
}

// lostAnswer loses an agent's final answer. It passes the interim ones on, if it has a client.
type lostAnswer struct {
	header http.Header
	client http.ResponseWriter
}

func (a lostAnswer) Header() http.Header       { return a.header }
func (lostAnswer) Write(p []byte) (int, error) { return len(p), nil }

func (a lostAnswer) WriteHeader(status int) {
	if status < http.StatusOK && a.client != nil {
		a.client.WriteHeader(status)
	}
}

// finalOnly loses interim answers.
type finalOnly struct{ http.ResponseWriter }

func (w finalOnly) WriteHeader(status int) {
	if status >= http.StatusOK {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (p *place) startSpy() *spy {
	target, err := url.Parse(p.cluster.Agents[0])
	p.must(err)
	s, proxy := &spy{}, httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval = -1
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(answer *http.Response) error {
		if id := answer.Header.Get(protocol.HeldHeader); id != "" {
			s.held.Store(&id)
		}
		if answer.Header.Get(protocol.HoldHeader) != "" && s.passesForDirect.Load() {
			answer.Header.Set(protocol.HoldHeader, answer.Request.RemoteAddr)
		}
		if takesEffect(answer.Request) && answer.StatusCode/100 == 2 {
			if call := s.afterChange.Swap(nil); call != nil && (*call)() {
				answer.Body.Close()
				panic(http.ErrAbortHandler)
			}
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			if call := s.beforeRange.Swap(nil); call != nil {
				(*call)()
			}
		}
		if call := s.beforeListing.Load(); call != nil && r.URL.Query().Has("list-type") {
			(*call)()
		}
		if s.forgets.Load() && r.Header.Get(protocol.HeldHeader) != "" {
			w.WriteHeader(http.StatusGone)
			return
		}
		if id := s.failing.Load(); id != nil && *id == r.Header.Get(protocol.HeldHeader) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if s.deniesGets.Load() && r.Method == http.MethodGet {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		var m *mishap
		if takesEffect(r) {
			if call := s.beforeChange.Swap(nil); call != nil {
				(*call)()
			}
			s.changes.Add(1)
			m = s.next.Swap(nil)
		}
		if m == nil {
			if s.muted.Load() {
				w = finalOnly{w}
			}
			proxy.ServeHTTP(w, r)
			if r.Method == http.MethodPut {
				s.sent.Add(r.ContentLength)
			}
			return
		}
		if m.heard {
			proxy.ServeHTTP(lostAnswer{w.Header(), w}, r)
		} else if m.passedOn {
			proxy.ServeHTTP(lostAnswer{header: http.Header{}}, r)
		}
		if m.meanwhile != nil {
			m.meanwhile()
		}
		if m.breaks {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.Copy(io.Discard, r.Body) // whatever is left
		w.WriteHeader(m.status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", m.code)
	}))
	p.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func takesEffect(r *http.Request) bool {
	if query := r.URL.Query(); query.Has("uploadId") || query.Has("uploads") {
		return r.Method == http.MethodPost && query.Has("uploadId")
	}
	return r.Method == http.MethodPut || r.Method == http.MethodDelete
}

func (s *spy) awaitSent(p *place, least int) {
	labtest.Eventually(p, patience, func() error {
		if sent := s.sent.Load(); sent < int64(least) {
			return fmt.Errorf("%d bytes have been sent, and not %d", sent, least)
		}
		return nil
	})
}

func sendsOnceAndEarly(p *place) {
	s, data := p.startSpy(), randomBytes(6*part+1000)
	m := p.mount(s.url)
	f := p.open(m.path("f"), os.O_WRONLY|os.O_CREATE)
	p.write(f, data[:3*part+500])
	s.awaitSent(p, 3*part)
	p.stored("f", nil)
	p.must(closeDuplicate(f))
	p.stored("f", data[:3*part+500])
	p.write(f, data[3*part+500:])
	p.must(f.Close())
	p.must(os.Rename(m.path("f"), m.path("g")))
	if changes := s.changes.Load(); changes != 3 {
		p.Errorf("two closes and a rename made %d changes", changes)
	}
	p.must(os.Chmod(m.path("g"), 0o600))

	f = p.open(m.path("g"), os.O_WRONLY)
	data[part+7]++
	_, err := f.WriteAt(data[part+7:][:1], part+7)
	p.must(errors.Join(err, f.Close()))
	p.stored("g", data)
	if sent, want := s.sent.Load(), int64(len(data)+500+part); sent != want {
		p.Errorf("%d bytes were sent, and not %d: the file, the part that was continued, and the part that was edited", sent, want)
	}
}

func continuesWithoutSendingAgain(p *place) {
	s, data := p.startSpy(), randomBytes(part+3*mib)
	m, stored := p.mount(s.url), len(data)
	p.uploadInParts("f", data[:part+mib], data[part+mib:])
	for range 2 {
		f := p.open(m.path("f"), os.O_WRONLY|os.O_APPEND)
		for _, finish := range []func(*os.File) error{closeDuplicate, (*os.File).Close} {
			more := randomBytes(mib + 7)
			data = append(data, more...)
			p.write(f, more)
			p.must(finish(f))
		}
	}
	p.stored("f", data)
	if sent := s.sent.Load(); sent != int64(len(data)-stored) {
		p.Errorf("%d bytes were sent, to append %d", sent, len(data)-stored)
	}
}

func syncsStoreOnlyNewParts(p *place) {
	m, data := p.mount(p.cluster.S3[0]), randomBytes(3*part+100)
	p.uploadInParts("f", data[:part-5], data[part-5:2*part], data[2*part:3*part], data[3*part:])
	bucketTook := func() int64 {
		stats, err := p.cluster.API.Stats(p.Context())
		p.must(err)
		return stats.Backing.PutBytes
	}
	before := bucketTook()
	for range 3 {
		f := p.open(m.path("f"), os.O_WRONLY|os.O_APPEND)
		for _, finish := range []func() error{f.Sync, f.Close} {
			more := randomBytes(1000)
			data = append(data, more...)
			p.write(f, more)
			p.must(finish())
		}
		p.stored("f", data)
	}
	data = data[:3*part+50]
	p.must(os.Truncate(m.path("f"), int64(len(data))))
	p.stored("f", data)
	if took := bucketTook() - before; took > 2*part {
		p.Errorf("the bucket took %d bytes for seven small changes", took)
	}
}

func (p *place) uploadInParts(name string, parts ...[]byte) {
	client, key := p.s3(), p.prefix+name
	upload, err := client.CreateMultipartUpload(p.Context(), &s3.CreateMultipartUploadInput{Bucket: &p.bucket, Key: &key})
	p.must(err)
	var done types.CompletedMultipartUpload
	for i, body := range parts {
		number := new(int32(i + 1))
		sent, err := client.UploadPart(p.Context(), &s3.UploadPartInput{Bucket: &p.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body)})
		p.must(err)
		done.Parts = append(done.Parts, types.CompletedPart{PartNumber: number, ETag: sent.ETag})
	}
	_, err = client.CompleteMultipartUpload(p.Context(), &s3.CompleteMultipartUploadInput{Bucket: &p.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &done})
	p.must(err)
}

func closeFails(p *place) {
	s, old := p.startSpy(), []byte("old")
	m := p.mount(s.url)
	for _, size := range []int{100, part + 100} {
		p.must(os.WriteFile(m.path("f"), old, 0o644))
		data := randomBytes(size)
		s.next.Store(&mishap{status: 403, code: "QuotaExceeded"})
		p.fails(os.WriteFile(m.path("f"), data, 0o644), syscall.EDQUOT)
		p.reads(m.path("f"), old)
		p.stored("f", old)

		// A program that goes on loses nothing, whether or not the attempt that failed has taken effect.
		for _, passedOn := range []bool{false, true} {
			data := randomBytes(size)
			f := p.open(m.path("f"), os.O_WRONLY|os.O_TRUNC)
			p.write(f, data)
			p.must(f.Sync())
			p.write(f, old)
			s.next.Store(&mishap{passedOn: passedOn, status: 400, code: "Unheard"})
			p.fails(f.Sync(), syscall.EIO)
			p.write(f, old)
			p.must(f.Close())
			p.reads(m.path("f"), slices.Concat(data, old, old))
			p.stored("f", slices.Concat(data, old, old))
		}
	}
}

func readFails(p *place) {
	s, data := p.startSpy(), randomBytes(2*mib)
	m, other := p.mount(s.url), p.mount(p.cluster.Agents[0])
	p.must(os.WriteFile(other.path("f"), data, 0o644))
	f := p.open(m.path("f"), os.O_RDONLY)
	p.must(os.WriteFile(other.path("f"), data[:100], 0o644))
	s.forgets.Store(true)
	_, err := io.ReadAll(f)
	p.fails(err, syscall.ESTALE)
	if info, err := f.Stat(); err != nil || info.Size() != int64(len(data)) {
		p.Errorf("the open file has changed its size: %v, %v", info, err)
	}
}

// A limit on the size of the mount's files stands for a full disk.
func fullScratch(p *place) {
	m, old := p.mount(p.cluster.Agents[0]), randomBytes(mib)
	p.must(os.WriteFile(m.path("mapped"), old, 0o644))
	const room = mib/2 + 100
	p.must(unix.Prlimit(m.process.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: mib}, nil))

	p.fails(os.WriteFile(m.path("written"), old, 0o644), syscall.EFBIG)
	p.stored("written", old[:room])

	f := p.open(m.path("mapped"), os.O_RDWR)
	p.must(writeMapped(f, randomBytes(mib), 0))
	p.must(unix.Prlimit(m.process.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: mib, Max: mib}, nil))
	if f.Sync() == nil || f.Close() == nil {
		p.Error("bytes were lost in silence")
	}
	p.reads(m.path("mapped"), old)
	p.stored("mapped", old)
}

func lostAnswers(p *place) {
	s, short, long := p.startSpy(), randomBytes(100), randomBytes(part+100)
	m := p.mount(s.url)
	for _, change := range []func() error{
		func() error { return os.WriteFile(m.path("short"), short, 0o644) },
		func() error { return os.WriteFile(m.path("long"), short, 0o644) },
		func() error { return os.WriteFile(m.path("long"), long, 0o644) },
		func() error { return os.Chmod(m.path("long"), 0o600) },
		func() error { return os.Mkdir(m.path("d"), 0o755) },
		func() error { return os.Symlink("short", m.path("link")) },
		func() error { return os.Rename(m.path("long"), m.path("d/long")) },
		func() error { return os.Remove(m.path("link")) },
	} {
		s.next.Store(&mishap{passedOn: true, status: 503, code: "ServiceUnavailable"})
		p.must(change())
		if s.next.Load() != nil {
			p.Fatal("no answer was lost")
		}
	}
	s.next.Store(&mishap{status: 400, code: "InvalidPart"})
	p.must(os.WriteFile(m.path("sent twice"), long, 0o644))
	for name, want := range map[string][]byte{"sent twice": long, "short": short, "d/long": long, "long": nil, "link": nil} {
		p.stored(name, want)
	}
}

func killedMount(p *place) {
	s, old, data := p.startSpy(), randomBytes(100), randomBytes(2*part+100)
	m := p.mount(s.url)
	p.must(os.WriteFile(m.path("rewritten"), old, 0o644))
	synced := p.open(m.path("synced"), os.O_WRONLY|os.O_CREATE)
	p.write(synced, old)
	p.must(synced.Sync())
	files := []*os.File{synced, p.open(m.path("rewritten"), os.O_WRONLY|os.O_TRUNC), p.open(m.path("new"), os.O_WRONLY|os.O_CREATE|os.O_EXCL)}
	for _, f := range files {
		p.write(f, data)
	}
	s.awaitSent(p, len(files)*2*part)

	m.kill()
	for _, f := range files {
		p.fails(f.Close(), syscall.ENOTCONN)
	}
	for name, want := range map[string][]byte{"synced": old, "rewritten": old, "new": nil} {
		p.stored(name, want)
	}
	p.reads(p.mountOn(m.dir, s.url).path("rewritten"), old)
}

func signalledMount(p *place) {
	m, data := p.mount(p.cluster.S3[0]), randomBytes(part+100)
	f := p.open(m.path("f"), os.O_WRONLY|os.O_CREATE)
	p.write(f, data[:100])
	p.must(m.process.Process.Signal(syscall.SIGTERM))
	labtest.Eventually(p, patience, func() error {
		if isMounted(m.dir) {
			return errors.New("the folder is still mounted")
		}
		return nil
	})
	p.write(f, data[100:])
	p.must(f.Close())
	<-m.ended
	p.stored("f", data)
}

// While each gateway is killed in turn, each mount writes a long file, reads one, and keeps replacing one that the other reads.
func gatewaysDie(p *place) {
	a, b := p.twoMounts()
	const lines = 9 * mib / 16
	for round := range p.cluster.S3 {
		data, name := randomBytes(6*part), fmt.Sprint("long-", round)
		p.must(os.WriteFile(a.path(name), data, 0o644))
		reading, writing := p.open(b.path(name), os.O_RDONLY), p.open(a.path(name), os.O_WRONLY|os.O_APPEND)
		start := make([]byte, 100)
		_, err := io.ReadFull(reading, start)
		p.must(err)

		var over atomic.Bool
		var group errgroup.Group
		for i, pair := range [][2]*mounted{{a, b}, {b, a}} {
			var closed atomic.Int64
			name := fmt.Sprint("busy-", i)
			p.must(os.WriteFile(pair[0].path(name), numbered(0, lines), 0o644))
			group.Go(func() (err error) {
				for n := int64(1); !over.Load() && err == nil; n++ {
					if err = os.WriteFile(pair[0].path(name), numbered(n, lines), 0o644); err == nil {
						closed.Store(n)
					}
				}
				return err
			})
			group.Go(func() (err error) {
				for !over.Load() && err == nil {
					err = readNumbered(pair[1].path(name), lines, &closed)
				}
				return err
			})
		}

		_, writeErr := writing.Write(data[:3*part])
		_, killErr := p.cluster.API.Inject(p.Context(), labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{fmt.Sprint("gateway-", round)}})
		_, restErr := writing.Write(data[3*part:])
		closeErr := writing.Close()
		rest, readErr := io.ReadAll(reading)
		over.Store(true)
		p.must(errors.Join(writeErr, killErr, restErr, closeErr, readErr, group.Wait(), p.cluster.API.Heal(p.Context())))
		if !bytes.Equal(append(start, rest...), data) {
			p.Fatal("the open file has not kept its version")
		}
		p.reads(b.path(name), slices.Concat(data, data))
	}
}
