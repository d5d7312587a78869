package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/route"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// linkedKey is the one key of the linked bucket refs. Memory has only its present version.
type linkedKey struct {
	bucket *httptest.Server // all gateways link the same
	data   atomic.Pointer[pattern]
	gets   atomic.Int64 // that the bucket has had
	unseen atomic.Bool  // the other gateways say at once that they do not know the key
	// onOpen, if set, sees the offset of each read from memory first.
	onOpen atomic.Pointer[func(offset int64)]
	// onPresigned, if set, sees each presigned GET first.
	onPresigned atomic.Pointer[http.HandlerFunc]
	// lateAt, if set, is the offset before which the bucket's GETs stall for longer than an agent waits to ask elsewhere.
	lateAt atomic.Int64
	// remains, if set, is all that memory has of its version once that is replaced, even for reads that have begun.
	remains atomic.Pointer[pattern]
}

func (k *linkedKey) put(size int64) *pattern {
	data := newPattern(size)
	k.data.Store(data)
	return data
}

func (p *pattern) ReadAt(buffer []byte, offset int64) (int, error) {
	return io.ReadFull(p.cut(offset, p.to), buffer)
}

func (k *linkedKey) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	data := k.data.Load()
	if r.URL.Path != "/refs/k" || data == nil {
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		return
	}
	if r.Method == http.MethodGet {
		k.gets.Add(1)
	}
	if see := k.onPresigned.Load(); see != nil && r.URL.Query().Has("X-Amz-Signature") {
		(*see)(w, r)
		data = k.data.Load()
	}
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, data.block[:16]))
	http.ServeContent(w, r, "k.bin", time.Unix(1e9, 0), io.NewSectionReader(lateBucket{data, k.lateAt.Load()}, 0, data.to))
}

type lateBucket struct {
	*pattern
	lateAt int64
}

func (b lateBucket) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < b.lateAt && b.lateAt <= offset+int64(len(buffer)) {
		time.Sleep(route.HedgeReadyAfter + time.Second)
	}
	return b.pattern.ReadAt(buffer, offset)
}

// fading is a read from memory under linkedKey.remains.
type fading struct {
	*pattern
	key  *linkedKey
	size int64
}

func (f fading) isLost() bool {
	remains := f.key.remains.Load()
	return f.key.data.Load().to != f.size && (f.from < remains.from || f.from >= remains.to)
}

func (f fading) WriteTo(w io.Writer) (sent int64, err error) {
	for err == nil && f.from < f.to {
		if f.isLost() {
			return sent, object.ErrChanged
		}
		var n int64
		n, err = io.CopyN(w, f.pattern, min(100_000, f.to-f.from))
		sent += n
	}
	return sent, err
}

// open tells versions apart by their sizes.
func (k *linkedKey) open(blob stripe.Blob, offset, length int64) (store.Stream, error) {
	if see := k.onOpen.Load(); see != nil {
		(*see)(offset)
	}
	if remains := k.remains.Load(); remains != nil {
		if f := (fading{remains.cut(offset, offset+length), k, blob.Size}); !f.isLost() {
			return f, nil
		}
	}
	data := k.data.Load()
	if blob.Size != data.to {
		return nil, object.ErrChanged
	}
	return data.cut(offset, offset+length), nil
}

func (s *site) link(inside *store.Store) *linked.Set {
	key := &s.tier.linked
	if key.bucket == nil {
		key.bucket = httptest.NewServer(key)
		s.t.Cleanup(key.bucket.Close)
	}
	links, err := linked.New(s.t.Context(), linked.Config{
		Links:  []linked.Link{{Bucket: "refs", Endpoint: key.bucket.URL, AccessKey: "link", SecretKey: "secret", Users: []string{"ada"}, IsS3: true}},
		Region: "us-east-1", Dial: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler), Pace: func(context.Context, int64) {},
		Spool: &spool.Disk{Dir: s.t.TempDir(), Limit: 1 << 30}, Shape: func(size int64) stripe.Shape { return s.tier.PartShape(1, size) },
		Note: inside.LinkedSource, SetNote: inside.SetLinkedSource, ReplaceNote: inside.ReplaceNote,
		// Another gateway is silent, so memory may have any key's bytes, and no first read is passed on.
		AskOthers: func(ctx context.Context, _ stripe.ContentID) string {
			if !key.unseen.Load() {
				<-ctx.Done()
			}
			return ""
		},
		// There are no locks here, so a change gets an answer, but never takes effect.
		Join: func(context.Context, []string, string, func() bool) (linked.Hold, error) { return nil, object.ErrBusy },
	})
	must(s.t, err)
	must(s.t, links.Find("refs").Vet(s.t.Context(), "epochs/1", "STORE-ID"))
	return links
}

func TestAShortLinkedDownloadComesInBlocksAndLeavesTheBucketAlone(t *testing.T) {
	s := newSite(t, options{gateways: 1, linked: true})
	key := &s.tier.linked
	var blocks atomic.Int64
	key.onOpen.Store(new(func(int64) { blocks.Add(1) }))
	// On a busy machine the blocks may take so long that the agent opens a spare after all.
	s.eventually("a download has come in two blocks, and with no GET", func() bool {
		blocks.Store(0)
		key.gets.Store(0)
		data := key.put(36 << 20)
		s.expect(s.open("GET /refs/k", "Range: bytes=8000000-9999999"), 206, data.cut(8e6, 10e6))
		return blocks.Load() == 2 && key.gets.Load() == 0
	})
}

func TestADownloadInBlocksOutlivesAnOverwriteAndTheLossOfItsMemory(t *testing.T) {
	t.Parallel()
	const stall = blocks.Life + time.Second
	for name, c := range map[string]struct {
		size          int64
		before, after time.Duration // for which the client takes nothing, around the overwrite
	}{
		"held":                      {size: 20 << 20},
		"held for a slow client":    {size: 20 << 20, after: stall},
		"held, and handed over":     {size: 20 << 20, before: stall},
		"with a spare":              {size: 60 << 20},
		"with a spare, slow client": {size: 60 << 20, after: stall},
		"with a spare, handed over": {size: 60 << 20, before: stall},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 1, linked: true, memory: 128 << 20}) // so the table has 42 MiB
			data := s.tier.linked.put(c.size)
			response := s.open("GET /refs/k", fmt.Sprintf("Range: bytes=7-%d", c.size-3))
			time.Sleep(c.before)
			s.tier.linked.put(2 << 20)
			time.Sleep(c.after)
			s.expect(response, 206, data.cut(7, c.size-2))
		})
	}
}

func TestADownloadKeepsTheLateGatewayThatAloneHasItsReplacedVersion(t *testing.T) {
	t.Parallel()
	const size, lateAt, handOverTime = 60 << 20, 50 << 20, blocks.Life + time.Second
	for name, c := range map[string]struct {
		before   time.Duration // for which the client takes nothing
		from, to int64         // what memory still has
	}{
		"with a spare":                       {},
		"handed over":                        {before: handOverTime},
		"handed over, and a little is there": {before: handOverTime, from: lateAt - 2<<20, to: lateAt + 2<<20},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2, linked: true, memory: 128 << 20})
			key := &s.tier.linked
			data := key.put(size)
			key.lateAt.Store(lateAt)
			key.remains.Store(data.cut(c.from, c.to))
			response := s.open("GET /refs/k")
			time.Sleep(c.before)
			key.put(2 << 20)
			s.expect(response, 200, data)
		})
	}
}

// A client that will probably hang up gets no plan, so its agent is not told that the object can be replaced.
func TestADownloadWithoutAPlanKeepsTheLateGatewayThatAloneHasItsReplacedVersion(t *testing.T) {
	const size, lateAt = 60 << 20, 50 << 20
	s := newSite(t, options{gateways: 2, linked: true, memory: 128 << 20})
	key := &s.tier.linked
	data := key.put(size)
	key.lateAt.Store(lateAt)
	key.remains.Store(data.cut(lateAt-2<<20, lateAt+2<<20))
	for range 4 { // so that both gateways have seen the key
		s.open("HEAD /refs/k").Body.Close()
	}
	response := s.open("GET /refs/k", "Range: bytes=7-", "User-Agent: htslib/1.21")
	key.put(2 << 20)
	s.expect(response, 206, data.cut(7, size))
}

func TestAReplacedVersionComesFromMemoryIfItsGatewayFallsSilent(t *testing.T) {
	s := newSite(t, options{gateways: 2, linked: true, memory: 128 << 20})
	key := &s.tier.linked
	data := key.put(60 << 20)
	key.remains.Store(data)
	var holder atomic.Pointer[gateway]
	for _, g := range s.gateways {
		g.relayed.Store(func(request []byte) {
			if bytes.Contains(request, []byte(protocol.SecuredHeader+": "+protocol.ByGateway)) {
				holder.CompareAndSwap(nil, g)
			}
		})
	}
	response := s.open("GET /refs/k")
	s.eventually("the download is handed over", func() bool { return holder.Load() != nil })
	time.Sleep(time.Second)
	key.put(2 << 20)
	holder.Load().pause()
	s.expect(response, 200, data)
}

func TestADownloadWhoseLastBlockIsGoneAtOnceGetsTheNewVersion(t *testing.T) {
	s := newSite(t, options{gateways: 1, linked: true})
	key, later := &s.tier.linked, newPattern(2<<20)
	key.put(15 << 20)
	key.onOpen.Store(new(func(offset int64) {
		if offset > 0 {
			key.data.Store(later)
		}
	}))
	s.expect(s.open("GET /refs/k"), 200, later)
}
