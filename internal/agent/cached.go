package agent

// This file makes the disk cache (package diskcache) the first source of a block.
//
// A block comes from the disk for as far as the disk has it. The rest is fetched as usual, and stored as it passes.
// The client's GET has been judged by a gateway before any of that, as every GET is.

import (
	"context"
	"encoding/json"
	"hash/maphash"
	"net/http"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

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
	// evictionsEvery is how long `mayfly evict` takes to reach the disk.
	evictionsEvery = time.Second
	// diskWindow gives the disk four reads at a time.
	diskWindow = 4 * protocol.UsualBlock
	mostPaths  = 1 << 14
)

// lastFound remembers which bytes each path last led to. It only decides what to tell a gateway (protocol.Kept), so an
// entry that is out of date does no harm.
type lastFound struct {
	seed  maphash.Seed
	names *lru.Cache[uint64, diskcache.Name]
}

func newLastFound() lastFound {
	names, _ := lru.New[uint64, diskcache.Name](mostPaths) // fails only for a size of 0
	return lastFound{maphash.MakeSeed(), names}
}

// keptAt returns what the disk has from an offset on, of the object that a path last led to.
func (a *Agent) keptAt(path string, offset int64) protocol.Kept {
	name, known := a.lastFound.names.Get(maphash.String(a.lastFound.seed, path))
	if !known {
		return protocol.Kept{}
	}
	return onDisk{a.cache.Object(name, diskcache.Use{}), offset}.kept()
}

// onDisk is a download's body in the cache. Its methods take offsets in the body. The zero onDisk has and keeps nothing.
type onDisk struct {
	object *diskcache.Object
	start  int64 // of the body, in the object
}

func (d *download) findOnDisk(place protocol.Place) onDisk {
	name := diskcache.Name{Content: place.Content, Object: place.Object}
	object := d.cache.Object(name, diskcache.Use{UnderKMS: place.UnderKMS, Large: d.slack > 0, Guess: d.guesses})
	if object != nil {
		d.lastFound.names.Add(maphash.String(d.lastFound.seed, d.path), name)
	}
	return onDisk{object, place.Offset}
}

func (o onDisk) has(from, to int64) bool { return o.object.Has(o.start+from, o.start+to) }

func (o onDisk) pin(ctx context.Context, length int64) bool {
	return o.object.Pin(ctx, o.start, o.start+length)
}

func (o onDisk) noteRead(length int64) { o.object.NoteRead(o.start, o.start+length) }

func (o onDisk) kept() protocol.Kept {
	if o.object == nil {
		return protocol.Kept{}
	}
	return protocol.Kept{Object: o.object.Name().Object, From: o.start, To: o.object.Reach(o.start)}
}

// fitToDisk narrows a window that lies on the disk. The table's pages for a wide one would delay the first bytes.
func (d *download) fitToDisk(window int64) int64 {
	if window > diskWindow && d.disk.has(d.sent, min(d.sent+window, d.length)) {
		return diskWindow
	}
	return window
}

// diskSource is one block's use of the cache.
type diskSource struct {
	onDisk
	reader diskcache.Reader
	writer *diskcache.Writer // nil until bytes have come from elsewhere
	// unread is for a block that must have another source from its first byte, since that secures the rest.
	unread bool
}

func (o onDisk) source() diskSource { return diskSource{onDisk: o, reader: o.object.Reader()} }

// store must be given consecutive bytes.
func (s *diskSource) store(offset int64, p []byte) {
	if s.object == nil {
		return
	}
	if s.writer == nil {
		s.writer = s.object.Writer(s.start + offset)
	}
	s.writer.Write(p)
}

func (s *diskSource) flush() {
	if s.writer != nil {
		s.writer.Flush()
	}
}

// mayUseDisk reports whether the block has had no other source yet.
func (b *block) mayUseDisk() bool { return b.disk.writer == nil && !b.disk.unread && !b.isOpen() }

func (b *block) isOnDisk() bool { return b.mayUseDisk() && b.disk.has(b.next, b.next+1) }

// readDisk returns how much of p it has filled. After 0, the bytes must come from a gateway.
func (b *block) readDisk(p []byte) int {
	if !b.mayUseDisk() {
		return 0
	}
	n := b.disk.reader.ReadAt(b.ctx, p, b.disk.start+b.next)
	if n == 0 || !b.lease.isGood(b.ctx) {
		return 0
	}
	b.next += int64(n)
	return n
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
