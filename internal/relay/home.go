package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"lukechampine.com/blake3"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/turns"
)

// journal/relays.md has the reasons for these.
const (
	// children is how many agents are sent to one source.
	children = 2
	// recordLife is how long a block's readers are sent to each other before the home reads it
	// afresh. With the life of an agent's table, it bounds how long bytes outlive an eviction.
	recordLife = 1500 * time.Millisecond
	// briefLife is how long an agent that may keep nothing probably still has a block.
	briefLife = 50 * time.Millisecond
	// teeStall is how long the agent whose bytes are being hashed may keep the others waiting.
	teeStall = 40 * time.Millisecond
	// shunFor is how long nobody is sent to an agent that has failed another.
	shunFor = 30 * time.Second

	// These bound the home's memory. Beyond them, it sends the bytes itself.
	mostRecords = 16 << 10
	mostSources = 1 << 10
	mostShunned = 16 << 10
	longestRun  = 64 << 20
)

var errNoHashes = errors.New("the read that was being hashed has ended early")

// Home is what a gateway knows of who is reading which blocks.
type Home struct {
	agentsKeep bool
	cores      *turns.Line

	mu      sync.Mutex
	records map[Block]*record
	shunned *lru.Cache[shun, time.Time] // until when
}

// Block names a run of stored bytes, as the agents of one account read it.
type Block struct {
	Account string
	Zone    string // of the agents, so that no relay crosses a border
	ID      string
	Offset  int64
	Length  int64
}

// shun is for one account, so that nobody can keep another user's agents from relaying.
type shun struct {
	account string
	address netip.AddrPort
}

type record struct {
	sources []*source // in order of arrival
	hashes  *Hashes   // nil until the second reader
}

type source struct {
	Source
	joined   time.Time
	children int
}

// Request is an agent's request for a block, whose ticket has been accepted.
type Request struct {
	Block
	From   netip.Addr
	Offer  Offer
	Failed Failure
}

func (r Request) source() Source {
	return Source{netip.AddrPortFrom(r.From, r.Offer.Port), r.Offer.Key}
}

// NewHome returns an empty home. agentsKeep says whether agents keep blocks after their last reader.
func NewHome(agentsKeep bool, cores *turns.Line) *Home {
	shunned, _ := lru.New[shun, time.Time](mostShunned) // fails only for a size of 0
	return &Home{agentsKeep: agentsKeep, cores: cores, records: map[Block]*record{}, shunned: shunned}
}

// Refer returns an agent that has the block, and the hashes to check it by. If
// there is none, the hashes are nil, and the home must Send the block itself.
func (h *Home) Refer(r Request) (Source, *Hashes) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if r.Failed.Blame {
		h.shunned.Add(shun{r.Account, r.Failed.Address}, now.Add(shunFor))
	}
	rec := h.records[r.Block]
	if rec == nil || rec.hashes == nil || r.Offer.Direct {
		return Source{}, nil
	}
	finished, broken := rec.hashes.state()
	if broken {
		return Source{}, nil
	}
	asker := r.source()
	for _, s := range rec.sources {
		if s.Source == asker {
			break // later ones may be waiting for the asker
		}
		if s.Address == r.Failed.Address {
			s.children = children
		}
		until, _ := h.shunned.Peek(shun{r.Account, s.Address})
		gone := !h.agentsKeep && !finished.IsZero() && now.Sub(finished) > briefLife && now.Sub(s.joined) > briefLife
		// A loopback address means another machine to each.
		reachable := s.Address != asker.Address && s.Address.Addr().IsLoopback() == r.From.IsLoopback()
		if s.children < children && reachable && !gone && !now.Before(until) {
			s.children++
			rec.add(asker, now)
			return s.Source, rec.hashes
		}
	}
	return Source{}, nil
}

func (rec *record) add(s Source, now time.Time) {
	known := slices.ContainsFunc(rec.sources, func(other *source) bool { return other.Source == s })
	if !known && len(rec.sources) < mostSources {
		rec.sources = append(rec.sources, &source{Source: s, joined: now})
	}
}

// Send notes that the home sends the block itself. If it returns a Tee, the bytes must pass through that.
func (h *Home) Send(r Request) *Tee {
	h.mu.Lock()
	defer h.mu.Unlock()
	rec := h.records[r.Block]
	if rec == nil {
		if len(h.records) < mostRecords && r.Length <= longestRun {
			rec = &record{}
			rec.add(r.source(), time.Now())
			h.records[r.Block] = rec
			time.AfterFunc(recordLife, func() { h.forget(r.Block) })
		}
		return nil
	}
	if rec.hashes != nil {
		if _, broken := rec.hashes.state(); !broken {
			rec.add(r.source(), time.Now())
			return nil
		}
		rec.sources = nil // they were waiting for the same bytes, and are asking again
	}
	rec.add(r.source(), time.Now())
	rec.hashes = &Hashes{length: r.Length, changed: make(chan struct{})}
	return &Tee{hashes: rec.hashes, cores: h.cores, hasher: blake3.New(hashSize, nil)}
}

func (h *Home) forget(b Block) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.records, b)
}

// Hashes are those of a block's frames, as far as the home has sent it.
type Hashes struct {
	length int64 // of the block

	mu       sync.Mutex
	sums     []byte
	finished time.Time
	broken   bool
	changed  chan struct{} // closed and replaced whenever one of those changes
}

func (s *Hashes) state() (finished time.Time, broken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.finished, s.broken
}

// change does nothing once the hashes are whole or broken.
func (s *Hashes) change(step func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken || !s.finished.IsZero() {
		return
	}
	step()
	if int64(len(s.sums)) == HashBytes(s.length) {
		s.finished = time.Now()
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// Copy passes all hashes to send as they come. It fails if they end early.
func (s *Hashes) Copy(ctx context.Context, send func([]byte) error) error {
	for sent := 0; int64(sent) < HashBytes(s.length); {
		s.mu.Lock()
		news, broken, changed := s.sums[sent:], s.broken, s.changed
		s.mu.Unlock()
		switch {
		case len(news) > 0:
			if err := send(news); err != nil {
				return err
			}
			sent += len(news)
		case broken:
			return errNoHashes
		default:
			select {
			case <-changed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// Tee hashes a block on its way to an agent. It is for one goroutine.
type Tee struct {
	hashes *Hashes
	cores  *turns.Line
	hasher *blake3.Hasher
	hashed int64
}

// Close lets those who wait for the rest of the hashes go elsewhere. It may be called on nil.
func (t *Tee) Close() {
	if t != nil {
		t.hashes.change(func() { t.hashes.broken = true })
	}
}

// To returns a writer to the agent, which hashes what it has written.
func (t *Tee) To(agent io.Writer) io.Writer { return teeWriter{t, agent} }

type teeWriter struct {
	*Tee
	agent io.Writer
}

func (w teeWriter) Write(p []byte) (int, error) {
	n, err := w.WriteBuffers(&net.Buffers{p})
	return int(n), err
}

func (w teeWriter) WriteBuffers(buffers *net.Buffers) (int64, error) {
	cells := slices.Clone(*buffers)
	stalled := time.AfterFunc(teeStall, w.Close)
	n, err := buffer.Drain(w.agent, buffers)
	stalled.Stop()
	if _, broken := w.hashes.state(); err != nil || broken {
		w.Close()
		return n, err
	}
	var sums []byte
	w.cores.Do(turns.Serving, int(n), func() {
		for _, cell := range cells {
			sums = w.hash(sums, cell)
		}
	})
	w.hashes.change(func() { w.hashes.sums = append(w.hashes.sums, sums...) })
	return n, nil
}

// hash takes in p, and appends the hash of each frame that it completes.
func (t *Tee) hash(sums, p []byte) []byte {
	for len(p) > 0 {
		n, _ := t.hasher.Write(p[:min(int64(len(p)), Frame-t.hashed%Frame)])
		p = p[n:]
		t.hashed += int64(n)
		if t.hashed%Frame == 0 || t.hashed == t.hashes.length {
			sums = t.hasher.Sum(sums)
			t.hasher.Reset()
		}
	}
	return sums
}
