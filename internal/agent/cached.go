package agent

// This file puts the disk cache (package diskcache) between a download and the gateways.
//
// A run of the body comes from the disk for as far as the disk has it. The rest is fetched as usual, and stored as it
// passes. The client's GET has been judged by a gateway before any of that, as every GET is.

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/diskcache"
	"mayfly/internal/agent/route"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/protocol"
)

// CacheHeader is CacheHit in the answer to a GET whose whole body lies on the agent's disk.
const (
	CacheHeader = "X-Mayfly-Cache"
	CacheHit    = "hit"
)

const (
	// rightsLast is how long a download is served from the disk on a gateway's last word that its ticket is good.
	// So a revocation ends it as soon as it would end one whose blocks come from gateways.
	rightsLast = blocks.Life
	// evictionsEvery is how long `mayfly evict` takes to reach the disk.
	evictionsEvery = time.Second
)

// onDisk is a download's object in the cache.
type onDisk struct {
	*diskcache.Object

	mu      sync.Mutex // held while a gateway is asked
	asked   time.Time
	allowed bool
}

// findOnDisk is for a download whose GET has just been allowed. It returns nil if its bytes stay off the disk.
func (d *download) findOnDisk() *onDisk {
	use := diskcache.Use{UnderKMS: d.place.UnderKMS, Large: d.slack > 0, Guess: d.guesses}
	object := d.cache.Object(diskcache.Name{Content: d.place.Content, Object: d.place.Object}, use)
	if object == nil {
		return nil
	}
	return &onDisk{Object: object, asked: d.began, allowed: true}
}

// diskHas reports whether the disk has all of the body's bytes [from, to).
func (d *download) diskHas(from, to int64) bool {
	return d.disk != nil && d.disk.Has(d.place.Offset+from, d.place.Offset+to)
}

// readDisk reads bytes of the body from the disk, and returns how many. After 0, they must come from a gateway.
func (d *download) readDisk(ctx context.Context, reader *diskcache.Reader, p []byte, offset int64) int {
	n := reader.ReadAt(ctx, p, d.place.Offset+offset)
	if n > 0 && !d.stillAllowed(ctx) {
		return 0
	}
	return n
}

func (d *download) stillAllowed(ctx context.Context) bool {
	d.disk.mu.Lock()
	defer d.disk.mu.Unlock()
	if time.Since(d.disk.asked) < rightsLast {
		return d.disk.allowed
	}
	found, err := d.newSearch(ctx, route.Search{Key: route.AnyKey()}).run(func(ctx context.Context, address string) (*answer, error) {
		return d.fetch(ctx, address, d.signer.own(ctx, d.holder, http.MethodPost, address, protocol.RenewPath, *d.ticket.Load()), false)
	})
	if ctx.Err() != nil {
		found.close()
		return false
	}
	d.disk.asked = time.Now()
	d.disk.allowed = err == nil && found.StatusCode == http.StatusOK
	found.close()
	return d.disk.allowed
}

// throughDisk returns a source of the body's bytes [from, to), for the table. fetch makes one for those from an offset on,
// and is told whether the client may have been promised them already.
func (d *download) throughDisk(ctx context.Context, from, to int64, fetch func(from int64, promised bool) blocks.Source) blocks.Source {
	if d.disk == nil {
		return fetch(from, from > 0)
	}
	return &cachedSource{download: d, ctx: ctx, next: from, end: to, fetch: fetch, reader: d.disk.Reader()}
}

// cachedSource implements blocks.Source. It may outlive its download, of which it uses only what never changes.
type cachedSource struct {
	download  *download
	ctx       context.Context
	next, end int64
	fetch     func(from int64, promised bool) blocks.Source
	reader    *diskcache.Reader

	// These are set once the disk has run out.
	fetched blocks.Source
	writer  *diskcache.Writer
}

func (s *cachedSource) Open() error {
	if s.download.diskHas(s.next, s.next+1) {
		return nil
	}
	return s.leaveDisk(s.next > 0)
}

func (s *cachedSource) leaveDisk(promised bool) error {
	s.writer = s.download.disk.Writer(s.download.place.Offset + s.next)
	s.fetched = s.fetch(s.next, promised)
	return s.fetched.Open()
}

func (s *cachedSource) Read(p []byte) (int, error) {
	if s.fetched == nil {
		if n := s.download.readDisk(s.ctx, s.reader, p, s.next); n > 0 {
			s.next += int64(n)
			return n, nil
		}
		if err := s.leaveDisk(true); err != nil {
			return 0, err
		}
	}
	n, err := s.fetched.Read(p)
	s.writer.Write(p[:n])
	return n, err
}

func (s *cachedSource) Close() {
	if s.fetched != nil {
		s.fetched.Close()
		s.writer.Flush()
	}
}

// sendFromDisk sends what the disk has of a block outside the table, unless a gateway is sending that already.
// It returns a writer for the rest.
func (d *download) sendFromDisk(client net.Conn, b *block) (*diskcache.Writer, error) {
	if d.disk == nil {
		return new(diskcache.Writer), nil
	}
	reader := d.disk.Reader()
	for slow := false; !b.done() && !b.isOpen(); {
		buffer, release := d.buffers.get(slow)
		n := d.readDisk(d.ctx, reader, buffer[:min(int64(len(buffer)), b.end-b.next)], b.next)
		b.next += int64(n)
		before := d.waited
		err := d.give(client, buffer[:n])
		release()
		if err != nil {
			return nil, err
		}
		if n == 0 {
			break
		}
		slow = d.waited-before > quietLimit
	}
	return d.disk.Writer(d.place.Offset + b.next), nil
}

// followEvictions removes from the disk what operators evict, until ctx ends.
func (a *Agent) followEvictions(ctx context.Context) {
	key := route.AnyKey() // so it keeps to one gateway while that is well
	last := map[string]int64{}
	for ctx.Err() == nil {
		var page protocol.Evictions
		if ranked := a.monitor.view().Rank(key); len(ranked) > 0 {
			address := ranked[0].Address
			var err error
			if page, err = a.askEvictions(ctx, address, last[address]); err == nil {
				last = map[string]int64{address: page.Last}
			} else {
				key = route.AnyKey()
			}
		}
		if len(page.Contents) < protocol.EvictionsPage {
			sleep.For(ctx, evictionsEvery)
		}
	}
}

// askEvictions applies one page of a gateway's evictions.
func (a *Agent) askEvictions(ctx context.Context, address string, after int64) (page protocol.Evictions, _ error) {
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	r := a.signer.own(ctx, *a.signer.holder.Load(), http.MethodGet, address, protocol.EvictionsPath, "")
	r.header.Set(protocol.AfterHeader, strconv.FormatInt(after, 10))
	_, body, err := a.pool.call(ctx, address, r)
	if err == nil {
		err = json.Unmarshal(body, &page)
	}
	if err != nil || len(page.Contents) == 0 {
		return page, err
	}
	evicted := map[uint64]time.Time{}
	for _, e := range page.Contents {
		evicted[e.Content] = time.Now().Add(-time.Duration(e.AgeMs) * time.Millisecond)
	}
	a.cache.Evict(evicted)
	return page, nil
}
