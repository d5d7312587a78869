package agent_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/agent"
	"mayfly/internal/agent/blocks"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/kms"
	"mayfly/internal/store/storetest"
)

// These tests run one at a time. Under the race detector their caches' buffers stall the whole process, and with it
// the tests beside them.

// cacheDir is TempDir for a folder that may still get its last writes while it is removed.
func cacheDir(t *testing.T) string {
	dir := t.TempDir()
	t.Cleanup(func() {
		for range 100 {
			if os.RemoveAll(dir) == nil {
				return
			}
		}
	})
	return filepath.Join(dir, "cache")
}

// comesFromDisk repeats a read until no gateway opens any bytes for it. On starved cores the disk can seem slow,
// which rightly turns the cache off for a while.
func (s *site) comesFromDisk(read func()) {
	s.t.Helper()
	var linkedOpens atomic.Int64
	s.tier.linked.onOpen.Store(new(func(int64) { linkedOpens.Add(1) }))
	work := func() int64 { return s.tier.opened.Load() + s.tier.linked.gets.Load() + linkedOpens.Load() }
	read()
	s.eventually("a read has come from the disk alone", func() bool {
		before := work()
		read()
		return work() == before
	})
}

func TestEveryKindOfReadComesFromTheDisk(t *testing.T) {
	const size = 20<<20 + 3
	s := startSite(t, options{gateways: 2, cache: true})
	data := s.putLong("/bkt/k", size)
	s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k"), 200, data) })
	s.url = s.startAgent("ada") // on the same folder
	s.awaitReady(2)
	s.comesFromDisk(func() {
		s.expect(s.open("GET /bkt/k", "Range: bytes=5000001-12000000"), 206, data.cut(5000001, 12000001))
		s.expect(s.open("GET /bkt/k", "Range: bytes=17000003-", "User-Agent: htslib/1.21"), 206, data.cut(17000003, size))
	})
}

func TestWhatASkimmingClientReadsIsKeptToo(t *testing.T) {
	s := startSite(t, options{gateways: 1, cache: true})
	data := s.putLong("/bkt/k", 5<<20)
	s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k", "Range: bytes=777-"), 206, data.cut(777, 5<<20)) })
}

func TestASkimmingClientThatReadsOnGetsBlocks(t *testing.T) {
	const size = 25<<20 + 3
	s := startSite(t, options{gateways: 2, cache: true})
	data := s.putLong("/bkt/k", size)
	s.expect(s.open("GET /bkt/k", "Range: bytes=777-"), 206, data.cut(777, size))
	s.eventually("gateways report a block", func() bool { return s.count("ResumeRead OK") > 0 })
	s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k", "User-Agent: htslib/1.21"), 200, data) })
}

func TestAReadWithoutAPlanTakesOneTripAndIsKept(t *testing.T) {
	const size = 200_000
	s := startSite(t, options{gateways: 1, cache: true})
	for range 2 { // the second version replaces one that is on the disk
		var data *pattern
		s.eventually("a first read has taken one trip", func() bool { // on starved cores it may be hedged
			data = s.putLong("/bkt/k", size)
			resumed := s.count("ResumeRead OK")
			s.expect(s.open("GET /bkt/k", "User-Agent: htslib/1.21"), 200, data)
			return s.count("ResumeRead OK") == resumed
		})
		s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k"), 200, data) })
		s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k", "Range: bytes=-50000"), 206, data.cut(size-50000, size)) })
		s.do("GET /bkt/k", nil, "As: bob").is(403)
	}
}

func TestASkimOfALinkedObjectComesFromTheDiskUntilItIsReplacedDirectly(t *testing.T) {
	const size = 3 << 20
	s := startSite(t, options{gateways: 1, cache: true, linked: true})
	for range 2 {
		data := s.tier.linked.put(size)
		s.comesFromDisk(func() { s.expect(s.open("GET /refs/k", "Range: bytes=777-"), 206, data.cut(777, size)) })
	}
}

func TestTheDiskDecidesNeitherTheVersionNorTheRights(t *testing.T) {
	s := startSite(t, options{gateways: 1, cache: true})
	old := s.putLong("/bkt/k", 3<<20)
	s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k"), 200, old) })
	s.do("GET /bkt/k", nil, "As: bob").is(403)
	latest := s.putLong("/bkt/k", 3<<20)
	s.expect(s.open("GET /bkt/k"), 200, latest)
	s.do("DELETE /bkt/k", nil).is(204)
	s.do("GET /bkt/k", nil).is(404)
}

func TestALinkedObjectComesFromTheDiskUntilItIsReplacedDirectly(t *testing.T) {
	const size = 40 << 20 // too long to be held in the table
	s := startSite(t, options{gateways: 1, cache: true, linked: true})
	old := s.tier.linked.put(size)
	s.comesFromDisk(func() { s.expect(s.open("GET /refs/k"), 200, old) })
	latest := s.tier.linked.put(size)
	s.expect(s.open("GET /refs/k"), 200, latest)
}

// defaultKey is a bucket that may have a KMS key as its default, which no write then needs to name.
type defaultKey struct {
	storetest.NoKMS
	inUse bool
}

func (k defaultKey) InUse() bool { return k.inUse }

func TestAnObjectUnderTheBucketsDefaultKMSKeyStaysOffTheDisk(t *testing.T) {
	s := startSite(t, options{gateways: 1, cache: true, underKMS: true})
	data := s.putLong("/bkt/k", 1<<20)
	for range 3 {
		answer := s.open("GET /bkt/k")
		s.expect(answer, 200, data)
		if answer.Header.Get(agent.CacheHeader) != "" {
			t.Fatal("it came from the disk")
		}
	}
}

// newKey is one gateway's view of a bucket whose default has just become a KMS key.
type newKey struct {
	storetest.NoKMS
	seen  atomic.Bool
	noted *atomic.Bool // in the catalog
}

func (k *newKey) InUse() bool { return k.seen.Load() }

func (k *newKey) ShareUse(context.Context) error {
	if k.seen.Load() {
		k.noted.Store(true)
	}
	k.seen.Store(k.noted.Load())
	return nil
}

func TestTheFirstObjectUnderAKMSKeyStaysOffTheDiskAtAGatewayThatHasSeenNone(t *testing.T) {
	var noted atomic.Bool
	keys := []*newKey{{noted: &noted}, {noted: &noted}}
	s := startSite(t, options{gateways: 2, cache: true, kms: func(gateway int) kms.Bucket { return keys[gateway] }})
	keys[1].seen.Store(true)
	data := random(200_000)
	s.do("PUT http://"+s.gateways[1].address+"/bkt/k", data).is(200)
	s.gateways[1].kill()
	for range 3 {
		answer := s.do("GET /bkt/k", nil).is(200)
		answer.holds(data)
		if answer.Header.Get(agent.CacheHeader) != "" {
			t.Fatal("it came from the disk")
		}
	}
}

// Each renewal at the silent gateway lasts for 2 s, and there are far more of them than may run at once.
func TestRenewalsAtASilentGatewayHoldUpNoReadFromTheDisk(t *testing.T) {
	const size = 2 << 20
	s := startSite(t, options{gateways: 2, cache: true})
	data := s.putLong("/bkt/k", size)
	s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k"), 200, data) })
	silent := s.gateways[0]
	if silent == s.homeOf("/bkt/k") {
		silent = s.gateways[1]
	}
	silent.pause()
	var id string
	for range 200 {
		held := s.hold("GET /bkt/k")
		defer held.Body.Close()
		id = cmp.Or(held.Header.Get(protocol.HeldHeader), id)
	}
	time.Sleep(blocks.Life + time.Second) // until the last one's ticket must be confirmed anew
	began := time.Now()
	s.expect(s.open("GET /", protocol.HeldHeader+": "+id, fmt.Sprint("Range: bytes=0-", size-1)), 206, data)
	if took := time.Since(began); took > 8*time.Second {
		t.Errorf("the read took %v", took)
	}
}

func TestASlowClientKeepsToTheDisk(t *testing.T) {
	s := startSite(t, options{gateways: 1, cache: true})
	data := s.putLong("/bkt/k", 30<<20)
	s.comesFromDisk(func() {
		response := s.open("GET /bkt/k")
		time.Sleep(blocks.Life + 500*time.Millisecond) // without a cache, it would now get the rest from one gateway
		s.expect(response, 200, data)
	})
}

func TestARevocationEndsADownloadFromTheDisk(t *testing.T) {
	const size = 60 << 20
	s := startSite(t, options{gateways: 1, cache: true})
	data := s.putLong("/bkt/k", size)
	s.comesFromDisk(func() { s.expect(s.open("GET /bkt/k"), 200, data) })
	response := s.open("GET /bkt/k")
	s.acceptOnly("another")
	time.Sleep(2*blocks.Life + time.Second)
	if n, err := io.Copy(io.Discard, response.Body); err == nil || n == size {
		t.Errorf("the download went on for %d bytes (%v)", n, err)
	}
}

func TestALinkedDownloadFromTheDiskOutlivesAnOverwriteAndOtherTasksFiles(t *testing.T) {
	const size = 24 << 20
	for _, asked := range []string{"bytes=0-25165823", "bytes=0-"} {
		s := startSite(t, options{gateways: 1, cache: true, cacheSize: 32 << 20, linked: true, memory: 128 << 20})
		old := s.tier.linked.put(size)
		var response *http.Response
		s.eventually("a download has begun on the disk", func() bool {
			s.expect(s.open("GET /refs/k"), 200, old)
			response = s.open("GET /refs/k", "Range: "+asked)
			hit := response.Header.Get(agent.CacheHeader) == agent.CacheHit
			if !hit {
				response.Body.Close()
			}
			return hit
		})
		s.tier.linked.put(2 << 20)
		other := s.putLong("/bkt/other", 30<<20)
		for range 3 {
			s.expect(s.open("GET /bkt/other"), 200, other)
		}
		s.expect(response, 206, old)
	}
}
