package agent

// This file fills the table with the ranges that a client will ask for next (package ranges).
//
// A ticket covers only its own GET, so the agent sends a GET of its own for a long stretch of the object, and fetches
// that plan's blocks a little ahead of the client. It does so only for clients that sign with the agent's key, so that
// the rights and the access log are the same. A client finds those blocks only if its own GET names the same bytes.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/agent/ranges"
	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
)

const (
	mostSeries = 256
	// stretchRanges is how many of a client's ranges one of the agent's own GETs covers.
	stretchRanges = 128
	// guessDepth is the depth in the window that guessed blocks are given, so that they come after those that the
	// client has asked for. See fetchAt.
	guessDepth = 0.6
)

var errNoPlan = errors.New("the gateway gave no plan for those bytes")

// allSeries has the objects that are being read in ranges.
type allSeries struct {
	mu     sync.Mutex
	recent *simplelru.LRU[seriesKey, *series]
	ahead  map[string]int // how many of each path are being read ahead
}

type seriesKey struct {
	object string
	step   int64 // the length of each range
}

type series struct {
	seriesKey
	host, path string
	size       int64
	// These are guarded by allSeries.mu.
	ranges.Series
	wanted chan byteRange // holds the latest guess; nil unless readAhead is running
	failed bool
}

type byteRange struct{ from, to int64 }

func newAllSeries() *allSeries {
	recent, _ := simplelru.NewLRU[seriesKey, *series](mostSeries, nil) // fails only for a size of 0
	return &allSeries{recent: recent, ahead: map[string]int{}}
}

func (all *allSeries) areReadAhead(path string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.ahead[path] > 0
}

// noteRange is told of each planned download. contentRange is that of its answer.
func (d *download) noteRange(host, contentRange string) {
	var size int64
	_, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", new(int64), new(int64), &size)
	if err != nil || !d.place.OwnKey || !ranges.MayBeInSeries(d.place.Offset, d.length) {
		return
	}
	if last := size % d.length; last < protocol.LeastPlanned { // that range will not look in the table
		size -= last
	}
	d.series.mu.Lock()
	defer d.series.mu.Unlock()
	key := seriesKey{d.place.Object, d.length}
	s, known := d.series.recent.Get(key)
	if !known {
		s = &series{seriesKey: key, host: host, path: d.path, size: size}
		d.series.recent.Add(key, s)
	}
	from, to := s.Note(time.Now(), d.place.Offset, d.length)
	wanted := byteRange{from, min(to, size)}
	if s.wanted == nil && (wanted.from >= wanted.to || s.failed) {
		return
	}
	if s.wanted == nil {
		s.wanted = make(chan byteRange, 1)
		d.series.ahead[s.path]++
		go d.Agent.readAhead(s, s.wanted)
	}
	select {
	case <-s.wanted:
	default:
	}
	s.wanted <- wanted
}

// readAhead follows a series until its client pauses or ends. If it fails, the client's own GETs fetch everything.
func (a *Agent) readAhead(s *series, guesses <-chan byteRange) {
	var current *stretch
	var err error
	for reading := true; reading && err == nil; {
		select {
		case wanted := <-guesses:
			current, err = a.fill(s, current, wanted, guesses)
			reading = wanted.from < s.size
		case <-time.After(ranges.LongestPause):
			reading = false
		case <-a.serving.Done():
			reading = false
		}
	}
	current.close()
	if err != nil {
		a.logger.Debug("not reading ahead", "path", s.path, "error", err)
	}
	a.series.mu.Lock()
	defer a.series.mu.Unlock()
	s.wanted = nil
	s.failed = err != nil
	if a.series.ahead[s.path]--; a.series.ahead[s.path] == 0 {
		delete(a.series.ahead, s.path)
	}
}

// fill starts on the wanted bytes, and returns the stretch to go on with.
func (a *Agent) fill(s *series, current *stretch, wanted byteRange, guesses <-chan byteRange) (_ *stretch, err error) {
	if current != nil {
		wanted.from = max(wanted.from, current.next())
	}
	if wanted.from >= wanted.to || a.crowd.crowded() {
		return current, nil
	}
	if current == nil || wanted.from >= current.end() {
		current.close()
		if current, err = a.openStretch(s, wanted.from); err != nil || len(guesses) > 0 { // a later guess is better
			return current, err
		}
	}
	current.expect(wanted, s.step)
	return current, nil
}

// stretch is a download that has no client.
type stretch struct {
	*download
	cancel context.CancelFunc
}

func (a *Agent) openStretch(s *series, from int64) (*stretch, error) {
	r := request{method: http.MethodGet, host: s.host, header: http.Header{payloadHeader: {unsignedPayload}}}
	r.header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, from+stretchRanges*s.step-1))
	r.header.Set("User-Agent", "mayfly-agent read-ahead")
	if a.cache != nil {
		r.header.Set(protocol.KeptHeader, a.keptAt(s.path, from).String())
	}
	r.toSign = &url.URL{Path: s.path}
	found, err := a.askFirst(a.serving, askingForPlan(r), route.KeyOf(s.path, uint64(from/protocol.UsualBlock)))
	if err != nil {
		return nil, err
	}
	if found.StatusCode != http.StatusPartialContent || found.Header.Get(protocol.PlanHeader) == "" {
		found.close()
		return nil, errNoPlan
	}
	ctx, cancel := context.WithCancel(a.serving)
	opened := &stretch{&download{Agent: a, ctx: ctx, path: s.path, guesses: true}, cancel}
	if err := opened.takeOver(found, route.Key{}); err != nil || opened.place.Object != s.object {
		opened.close()
		return nil, errNoPlan
	}
	return opened, nil
}

// next is the offset in the object of the first byte that has not been dealt with.
func (s *stretch) next() int64 { return s.place.Offset + s.asked }

// end is the offset in the object at which the stretch ends.
func (s *stretch) end() int64 { return s.place.Offset + s.length }

// expect starts fetching the wanted bytes. It cuts blocks at the edges of the client's future ranges, so that they
// match the extents that clients on other machines ask for.
func (s *stretch) expect(wanted byteRange, step int64) {
	for len(s.plan.Lengths) > 0 && s.next() < wanted.to {
		from := s.next()
		to := min(from+s.plan.Lengths[0], (from/step+1)*step)
		if from >= wanted.from {
			if to = s.reader.Expect(from, to, s.fetchAt(route.KeyOfFirst(s.path, s.plan), guessDepth)); to == from {
				return
			}
		}
		s.plan.Skip(to - from)
		s.asked += to - from
	}
	if s.next() == s.end() {
		s.leaveTable() // or it would keep its share of other downloads' windows until its series has timed out
	}
}

// close may be called on nil.
func (s *stretch) close() {
	if s != nil {
		s.download.close()
		s.cancel()
	}
}
