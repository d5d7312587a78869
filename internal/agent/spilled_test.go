package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/stripe"
)

// segmentServer is the bucket as agents reach it, and the Spiller of gateways that are always full.
type segmentServer struct {
	tier  *repeatingTier
	url   string
	gets  atomic.Int64
	fault atomic.Pointer[func(w http.ResponseWriter, r *http.Request, segment []byte) (answered bool)]

	mu    sync.Mutex
	dealt map[stripe.ID][]byte
}

func (s *site) spillBucket() *segmentServer {
	if s.segments == nil {
		s.segments = &segmentServer{tier: &s.tier, dealt: map[stripe.ID][]byte{}}
		server := httptest.NewServer(s.segments)
		context.AfterFunc(s.t.Context(), server.Close) // before the cleanups, which need a frozen clock to move
		s.segments.url = server.URL
	}
	return s.segments
}

func (*segmentServer) IsFull(string, time.Duration) bool { return true }

func (*segmentServer) NotePass(int64) {}

func (b *segmentServer) Presign(_ context.Context, key, byteRange string, _ time.Duration) (string, error) {
	return b.url + "/" + key + "?" + byteRange, nil
}

func (b *segmentServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.gets.Add(1)
	if r.URL.RawQuery != r.Header.Get("Range") {
		http.Error(w, "the range is not the signed one", http.StatusForbidden)
		return
	}
	segment := b.segment(r.URL.Path[1:])
	if fault := b.fault.Load(); fault == nil || !(*fault)(w, r, segment) {
		http.ServeContent(w, r, "segment.bin", time.Time{}, bytes.NewReader(segment))
	}
}

func (b *segmentServer) segment(key string) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	id, _ := stripe.ParseSegmentKey(key)
	for stored, block := range b.tier.blocks.Range {
		blob := stored.(stripe.Blob)
		if blob.Content != id.Content {
			continue
		}
		s := blob.Stripe(int(id.Index))
		if b.dealt[id] == nil {
			from := int64(id.Index) * blob.Stride()
			data, _ := io.ReadAll(&pattern{block.([]byte), from, from + int64(s.Size)})
			b.dealt[id] = make([]byte, int(s.Data)*s.ChunkSize())
			stripe.Key{}.Deal(s.Whole(), data, slices.Collect(slices.Chunk(b.dealt[id], s.ChunkSize())))
		}
		number, _ := strconv.Atoi(key[strings.LastIndex(key, "-")+1:])
		segment := s.Segments()[number]
		return b.dealt[id][segment.From*s.ChunkSize() : segment.To*s.ChunkSize()]
	}
	return nil
}

func (s *site) spilledBytes() int64 {
	g := s.gateways[0]
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.spilled
}

// twoStripes have two segments and ten columns each, and their last cells are padded.
const twoStripes = 11_000_077

// withFullGateway runs a test on a frozen clock, so that no bucket is ever too slow. /bkt/k has data.
func withFullGateway(t *testing.T, o options, test func(s *site, data *pattern)) {
	o.gateways, o.spills = 1, true
	synctest.Test(t, func(t *testing.T) {
		data := newPattern(twoStripes)
		test(startFrozenSite(t, o, data), data)
	})
}

func TestAFullGatewaySendsNoByteOfARead(t *testing.T) {
	t.Parallel()
	withFullGateway(t, options{}, func(s *site, data *pattern) {
		var total int64
		for _, c := range []struct {
			header         string
			from, to, gets int64
		}{
			{"Range: bytes=0-11000076", 0, twoStripes, 4},
			{"Range: bytes=4000001-7000002", 4_000_001, 7_000_003, 20},
			{"Range: bytes=17-300000", 17, 300_001, 10},          // too short for a plan
			{"Range: bytes=5500039-", 5_500_039, twoStripes, 10}, // a whole stripe, for a client that may hang up
		} {
			s.segments.gets.Store(0)
			s.expect(s.open("GET /bkt/k", c.header), 206, data.cut(c.from, c.to))
			if gets := s.segments.gets.Load(); gets != c.gets {
				t.Errorf("%s took %d GETs, want %d", c.header, gets, c.gets)
			}
			total += c.to - c.from
		}
		s.eventually("the gateway has logged every byte", func() bool { return s.spilledBytes() == total })
		if sent := s.tier.opened.Load(); sent > 0 {
			t.Errorf("the gateway sent %d bytes", sent)
		}
	})
}

func TestAnAgentGetsNoAddressBeyondTheRangeThatAnotherKeySigned(t *testing.T) {
	t.Parallel()
	withFullGateway(t, options{user: "bob"}, func(s *site, data *pattern) {
		const from, to = 200_000, 3_000_000
		first := s.tier.NewBlob(stripe.ContentID{}, twoStripes).Stripe(0)
		row := first.RowSize()
		inner := stripe.Span{Stripe: first, From: from/row + 1, To: to / row}
		s.segments.fault.Store(new(func(_ http.ResponseWriter, r *http.Request, _ []byte) bool {
			var begin, last int
			fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &begin, &last)
			if offset, length := inner.InChunk(); begin%first.ChunkSize() != offset || last-begin+1 != length {
				t.Errorf("%s is not rows %d to %d", r.Header.Get("Range"), inner.From, inner.To)
			}
			return false
		}))
		s.expect(s.open("GET /bkt/k", fmt.Sprintf("Range: bytes=%d-%d", from, to-1)), 206, data.cut(from, to))
		if sent := s.tier.opened.Load(); sent != int64(to-from-inner.Size()) {
			t.Errorf("the gateway sent %d bytes, and not just the rows at the edges", sent)
		}
	})
}

func TestWhateverTheBucketDoesToASpilledReadTheGatewayFinishesIt(t *testing.T) {
	t.Parallel()
	serve := func(w http.ResponseWriter, r *http.Request, segment []byte) bool {
		http.ServeContent(w, r, "segment.bin", time.Time{}, bytes.NewReader(segment))
		return true
	}
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request, []byte) bool{
		"a wrong byte": func(w http.ResponseWriter, r *http.Request, segment []byte) bool {
			segment = bytes.Clone(segment)
			segment[len(segment)/2]++
			return serve(w, r, segment)
		},
		"sound cells in the wrong place": func(w http.ResponseWriter, r *http.Request, segment []byte) bool {
			return serve(w, r, slices.Concat(segment[len(segment)/5:], segment[:len(segment)/5]))
		},
		"a body that breaks off": func(w http.ResponseWriter, _ *http.Request, segment []byte) bool {
			w.Header().Set("Content-Length", strconv.Itoa(len(segment)))
			w.Write(segment[:len(segment)-100_000])
			return true
		},
		"no such key": func(w http.ResponseWriter, r *http.Request, _ []byte) bool {
			http.NotFound(w, r)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFullGateway(t, options{}, func(s *site, data *pattern) {
				s.segments.fault.Store(&fault)
				s.expect(s.open("GET /bkt/k"), 200, data.cut(0, twoStripes))
				if s.segments.gets.Load() == 0 || s.tier.opened.Load() == 0 {
					t.Errorf("the bucket had %d GETs, and the gateway sent %d bytes", s.segments.gets.Load(), s.tier.opened.Load())
				}
			})
		})
	}
}

func TestAnAgentThatTheBucketShutsOutStopsAskingToBeSentThere(t *testing.T) {
	t.Parallel()
	withFullGateway(t, options{}, func(s *site, data *pattern) {
		s.segments.fault.Store(new(func(w http.ResponseWriter, _ *http.Request, _ []byte) bool {
			w.WriteHeader(http.StatusForbidden)
			return true
		}))
		for range 10 {
			s.expect(s.open("GET /bkt/k", "Range: bytes=0-299999"), 206, data.cut(0, 300_000))
		}
		s.eventually("three reads were spilled, and no more", func() bool { return s.count("SpillRead See Other") == 3 && s.count("ResumeRead OK") == 3 })
		if strings.Contains(s.log.String(), "bytes=") {
			t.Errorf("the log has an address: %s", s.log.String())
		}
	})
}

func TestASpilledReadGivesASilentBucketUp(t *testing.T) {
	s := newSite(t, options{gateways: 1, spills: true})
	data := random(300_000)
	copy(data[period:], data) // as the tier will repeat it
	s.do("PUT /bkt/k", data).is(200)
	s.segments.fault.Store(new(func(_ http.ResponseWriter, r *http.Request, _ []byte) bool {
		<-r.Context().Done()
		return true
	}))
	s.do("GET /bkt/k", nil).is(200).holds(data)
	s.eventually("it was spilled", func() bool { return s.count("SpillRead See Other") == 1 })
}

func TestASpilledReadOfALinkedObjectHasItsRangeAndETagSigned(t *testing.T) {
	s := newSite(t, options{gateways: 1, linked: true, spills: true})
	key := &s.tier.linked
	data := key.put(3 << 20)
	var presigned atomic.Int64
	key.onPresigned.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		presigned.Add(1)
		if q := r.URL.Query(); q.Get("X-Amz-SignedHeaders") != "host;if-match;range" || q.Get("X-Amz-Expires") != "10" || r.Header.Get("Range") != "bytes=5-2000000" {
			t.Errorf("the address is %s, with %v", r.URL, r.Header)
		}
	})))
	s.expect(s.open("GET /refs/k", "Range: bytes=5-2000000"), 206, data.cut(5, 2_000_001))
	if presigned.Load() != 1 {
		t.Errorf("the agent sent %d GETs to the bucket", presigned.Load())
	}
}

func TestALinkedObjectThatIsReplacedUnderASpilledReadIsNotPassedOffAsTheOldOne(t *testing.T) {
	s := newSite(t, options{gateways: 1, linked: true, spills: true})
	key := &s.tier.linked
	key.put(3 << 20)
	later := newPattern(3<<20 + 1)
	key.onPresigned.Store(new(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		key.data.Store(later)
		r.Header.Del("If-Match") // as a server that ignores it
	})))
	response := s.open("GET /refs/k", "Range: bytes=0-1999999")
	if etag := response.Header.Get("ETag"); etag != fmt.Sprintf(`"%x"`, later.block[:16]) {
		t.Errorf("the answer has the ETag %s", etag)
	}
	s.expect(response, 206, later.cut(0, 2_000_000))
}

// The open GET is all that is left of the old version, as it would be for a client of the bucket itself.
func TestASpilledReadThatNobodyElseSecuresOutwaitsASlowBucketAndAnOverwrite(t *testing.T) {
	s := newSite(t, options{gateways: 1, linked: true, spills: true})
	key := &s.tier.linked
	data := key.put(900_000)
	key.lateAt.Store(500_000)
	response := s.open("GET /refs/k")
	key.put(900_001)
	s.expect(response, 200, data)
	s.eventually("it was spilled", func() bool { return s.count("SpillRead See Other") == 1 })
}

func TestTheFirstReadOfALinkedKeySpillsToo(t *testing.T) {
	s := newSite(t, options{gateways: 1, linked: true, spills: true})
	s.tier.linked.unseen.Store(true)
	data := s.tier.linked.put(3 << 20)
	s.expect(s.open("GET /refs/k"), 200, data)
	s.eventually("it was spilled", func() bool { return s.count("SpillRead See Other") > 0 })
}
