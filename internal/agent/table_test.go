package agent_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// These count bytes, and the table rightly fetches again what has waited for too long. So the clock stands still.

func TestTasksOnOneMachineFetchEachByteOnceHoweverTheyCutTheObject(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 30<<20 + 7
		data := newPattern(size)
		s := startFrozenSite(t, options{gateways: 2}, data)
		wanted := map[*http.Response]*pattern{}
		for _, ranges := range []int64{3, 1, 1, 10, 1, 4} {
			for i := range ranges {
				from, to := size*i/ranges, size*(i+1)/ranges
				wanted[s.open("GET /bkt/k", fmt.Sprintf("Range: bytes=%d-%d", from, to-1))] = data.cut(from, to)
			}
		}
		for response, want := range wanted {
			s.expect(response, 206, want)
		}
		if got := s.tier.opened.Load(); got != size {
			t.Errorf("six readers of %d bytes fetched %d", size, got)
		}
	})
}

func TestBlocksOutlastTheirReaderOnlyIfGatewaysHaveACache(t *testing.T) {
	t.Parallel()
	const size = 12 << 20
	for mayKeep, want := range map[bool]int64{true: size, false: 2 * size} {
		synctest.Test(t, func(t *testing.T) {
			data := newPattern(size)
			s := startFrozenSite(t, options{gateways: 1, mayKeep: mayKeep}, data)
			for range 2 {
				s.expect(s.open("GET /bkt/k"), 200, data)
				s.do("HEAD /bkt/k", nil).is(200) // on the same connection, so the download has ended
			}
			if got := s.tier.opened.Load(); got != want {
				t.Errorf("with mayKeep %v, two reads in a row fetched %d bytes, not %d", mayKeep, got, want)
			}
		})
	}
}

func TestTheTableLendsNoRightsAndHidesNoWrite(t *testing.T) {
	s := newSite(t, options{gateways: 2, mayKeep: true})
	for range 3 {
		data := s.putLong("/bkt/k", 2<<20)
		s.expect(s.open("GET /bkt/k"), 200, data)
		s.do("GET /bkt/k", nil, "As: bob").is(403)
		s.do("GET /bkt/k", nil, "As: nobody").is(403)
	}
	s.do("DELETE /bkt/k", nil).is(204)
	s.do("GET /bkt/k", nil).is(404)
}

func TestADownloadOutlivesTheClientWhoseFetchItShares(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data, start := s.putLong("/bkt/k", 12<<20), make(chan struct{})
	s.tier.start.Store(&start)
	first, second := s.open("GET /bkt/k"), s.open("GET /bkt/k")
	first.Body.Close()
	close(start)
	s.expect(second, 200, data)
}

func TestADownloadGoesOnAloneWhenTheTicketThatItSharesIsRevoked(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.do("PUT /bkt?acl", nil, "X-Amz-Grant-Read: id=bob").is(200)
	data, start := s.putLong("/bkt/k", 8<<20), make(chan struct{})
	defer close(start)
	s.do("PUT /bkt/k?acl", nil, "X-Amz-Grant-Read: id=bob").is(200)
	home := s.homeOf("/bkt/k")
	s.tier.start.Store(&start)
	bobs, adas := s.open("GET /bkt/k", "As: bob"), s.open("GET /bkt/k")
	s.do("PUT /bkt/k?acl", nil, "X-Amz-Acl: private").is(200)
	s.tier.start.Store(nil)
	home.kill()
	s.expect(adas, 200, data)
	if n, err := bobs.Body.Read(make([]byte, 1)); bobs.StatusCode != 200 || err == nil {
		t.Errorf("the revoked reader got %d, and then %d bytes", bobs.StatusCode, n)
	}
}

func TestLaterRangesAreFetchedEarlyAndOnceAndOnlyUnderTheClientsOwnKey(t *testing.T) {
	t.Parallel()
	const step, size = 1 << 20, 12<<20 + 5
	for user, early := range map[string]int64{"ada": 2, "bob": 1} { // times what the client has read
		synctest.Test(t, func(t *testing.T) {
			data := newPattern(size)
			s := startFrozenSite(t, options{gateways: 2, user: user}, data)
			for from := int64(0); from < size; from += step {
				s.expect(s.open("GET /bkt/k", fmt.Sprintf("Range: bytes=%d-%d", from, from+step-1)), 206, data.cut(from, min(from+step, size)))
				if read := from + step; 4*step <= read && read < size {
					s.eventually("what should be fetched early has been", func() bool { return s.tier.opened.Load() == min(early*read, size-5) })
				}
			}
			if got := s.tier.opened.Load(); got != size || s.count("GetObject Forbidden") > 0 {
				t.Errorf("%s's agent fetched %d bytes of %d, or asked under its own key", user, got, size)
			}
		})
	}
}

func TestWhatWasReadAheadOfAnOldVersionIsNotServed(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	const step = 1 << 20
	data := s.putLong("/bkt/k", 8*step)
	for from := int64(0); from < data.to; from += step {
		if from == 4*step {
			data = s.putLong("/bkt/k", 8*step)
		}
		s.expect(s.open("GET /bkt/k", fmt.Sprintf("Range: bytes=%d-%d", from, from+step-1)), 206, data.cut(from, from+step))
	}
}

func TestSlowTasksOnOneMachineShareTheirDownload(t *testing.T) {
	const size, step = 40 << 20, 1 << 20
	s := newSite(t, options{gateways: 1})
	s.putLong("/bkt/k", size)
	responses := []*http.Response{s.open("GET /bkt/k"), s.open("GET /bkt/k")}
	for range size / step {
		time.Sleep(100 * time.Millisecond)
		for _, response := range responses {
			if _, err := io.CopyN(io.Discard, response.Body, step); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, response := range responses {
		response.Body.Close()
	}
	var failure error
	if got := s.tier.opened.Load(); got > size*3/2 {
		failure = fmt.Errorf("two readers of %d bytes, in step at 10 MB/s, fetched %d", size, got)
	}
	knownissue.Allow(t, "bugs/slow-readers-share-nothing.md", failure) // the kernel's buffers decide when they count as slow
}
