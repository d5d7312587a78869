package relay

// This file arranges a block's readers in a tree, at the block's home.
//
// The problem: a machine sends as fast as it receives, so a crowd is quickest if each agent passes on about as much
// as it takes. But the agents that come first for one block come first for all. In a binary tree in order of
// arrival they would send everything twice, and the late half nothing.
//
// So each agent has Room for several children in a few of its blocks, and for none in the others (Server.Offer).
// Those with room are placed at once, and form a shallow tree. Those without wait until there are bytes to
// pass on, by when most of a crowd has come, and become its leaves.

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
)

// journal/relays.md has the reasons for these.
const (
	// mostBeyondRoom is how many children an agent may get beyond its Room, if no other has any.
	mostBeyondRoom = 2
	// From fewestInCrowd readers on, a leaf waits for leastLeafWait, and then for the first hash, up to mostLeafWait.
	// With fewer it waits for leastLeafWait at most.
	fewestInCrowd = 8
	leastLeafWait = 4 * time.Millisecond
	mostLeafWait  = 60 * time.Millisecond
	// recordLife is how long a block's readers are sent to each other before the home reads it
	// afresh. With the life of an agent's table, it bounds how long bytes outlive an eviction.
	recordLife = 1500 * time.Millisecond
	// briefLife is how long an agent that may keep nothing probably still has a block.
	briefLife = 50 * time.Millisecond
	// Nobody is sent to an agent for a while after it has failed another. See exclusion.
	firstExclusion, longestExclusion = 125 * time.Millisecond, 30 * time.Second
	// mostSent is how many readers of a block get it from the home before even excluded agents are tried.
	// So many are excluded only if all were busy for a moment, and a try then costs less than the home's queue.
	mostSent = 16

	// These bound the home's memory. Beyond them, it sends the bytes itself.
	mostRecords = 16 << 10
	mostSources = 1 << 10
	maxExcluded = 16 << 10
	longestRun  = 64 << 20
)

// Home is what a gateway knows of who is reading which blocks.
type Home struct {
	agentsKeep bool
	cores      *turns.Line

	mu       sync.Mutex
	records  map[Block]*record
	excluded *lru.Cache[exclusionKey, *exclusion]
}

// Block names a run of stored bytes, as the agents of one account read it.
type Block struct {
	Account string
	Zone    string // of the agents, so that no relay crosses a border
	ID      string
	Offset  int64
	Length  int64
}

// exclusionKey is for one account, so that nobody can keep another user's agents from relaying.
type exclusionKey struct {
	account string
	address netip.AddrPort
}

// exclusion is short at first, since on full cores every agent is late now and then, and without relays the cores would be
// fuller still. It doubles for an agent that fails again as soon as it is tried. See journal/lateness-adds-no-work.md.
type exclusion struct {
	until  time.Time
	length time.Duration
	tries  int // readers that have been sent to the agent since it began
}

func (e *exclusion) blame(now time.Time) {
	if now.Before(e.until) { // its other children were let down by the same failure
		return
	}
	length := firstExclusion
	if e.tries <= 1 || now.Sub(e.until) <= e.length {
		length = min(max(length, 2*e.length), longestExclusion)
	}
	*e = exclusion{until: now.Add(length), length: length}
}

type record struct {
	sources []*source // each comes after its parent
	hashes  *Hashes   // nil while nobody makes them
	sent    int       // readers that the home has sent it to
}

func (rec *record) isCrowd() bool { return len(rec.sources) >= fewestInCrowd }

// wantHashes has the first reader's bytes hashed, unless they have begun to leave.
func (rec *record) wantHashes() {
	if rec.hashes == nil {
		return
	}
	inTime := rec.hashes.want()
	if !inTime {
		rec.hashes = nil
	}
}

type source struct {
	Source
	parent         *source
	root           *source   // the one of its branch to which the home sends the block
	sent           time.Time // for a root, when that ended
	joined         time.Time
	depth          int // 0 if the home sends it the block
	children, room int
	failed         bool // it, or one above it, has let a child down
}

// Request is an agent's request for a block, whose ticket has been accepted.
type Request struct {
	Block
	From   netip.Addr
	Offer  Offer
	Failed Failure
	// Small says that the download is so short that its client takes each block as soon as it has come.
	Small bool
}

func (r Request) source() Source {
	return Source{netip.AddrPortFrom(r.From, r.Offer.Port), r.Offer.Key}
}

// NewHome returns an empty home. agentsKeep says whether agents keep blocks after their last reader.
func NewHome(agentsKeep bool, cores *turns.Line) *Home {
	excluded, _ := lru.New[exclusionKey, *exclusion](maxExcluded) // fails only for a size of 0
	return &Home{agentsKeep: agentsKeep, cores: cores, records: map[Block]*record{}, excluded: excluded}
}

// Refer returns an agent that has the block, and the hashes to check it by. If
// there is none, the hashes are nil, and the home must Send the block itself.
func (h *Home) Refer(ctx context.Context, r Request) (Source, *Hashes) {
	if r.Offer.Room == 0 && !r.Offer.Direct && !r.Failed.Address.IsValid() {
		h.awaitBranches(ctx, r.Block)
	}
	return h.place(r)
}

// awaitBranches lets a crowd's agents with room come before a leaf. If no crowd forms, the leaf had better dial while the bytes are fetched.
func (h *Home) awaitBranches(ctx context.Context, b Block) {
	hashes, crowd := h.look(b)
	switch {
	case hashes == nil:
		return
	case crowd:
		sleep.For(ctx, leastLeafWait)
	default:
		hashes.awaitFirst(ctx, leastLeafWait)
	}
	if _, crowd := h.look(b); crowd {
		hashes.awaitFirst(ctx, mostLeafWait)
	}
}

func (h *Home) look(b Block) (_ *Hashes, crowd bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if rec := h.records[b]; rec != nil {
		rec.wantHashes()
		return rec.hashes, rec.isCrowd()
	}
	return nil, false
}

func (h *Home) place(r Request) (Source, *Hashes) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if r.Failed.Blame {
		key := exclusionKey{r.Account, r.Failed.Address}
		h.excluded.ContainsOrAdd(key, new(exclusion))
		e, _ := h.excluded.Get(key)
		e.blame(now)
	}
	rec := h.records[r.Block]
	if rec == nil || r.Offer.Direct {
		return Source{}, nil
	}
	rec.wantHashes()
	if rec.hashes == nil {
		return Source{}, nil
	}
	if rec.hashes.isBroken() {
		return Source{}, nil
	}
	if earlier := rec.find(r); earlier != nil && earlier.parent != nil && earlier.parent.Address == r.Failed.Address {
		earlier.parent.failed = true // that counts no more if the parent has asked again since
	}
	asker := r.source()
	var best *source
	for _, s := range rec.sources {
		if s.Source == asker {
			break // later ones may be waiting for the asker
		}
		s.failed = s.failed || s.parent != nil && s.parent.failed
		gone := s.failed || s.Address == r.Failed.Address || !h.stillHas(rec, s, r.Small, now)
		// A loopback address means another machine to each.
		reachable := s.Address != asker.Address && s.Address.Addr().IsLoopback() == r.From.IsLoopback()
		if gone || !reachable || s.beyondRoom() > mostBeyondRoom || best != nil && !s.better(best) {
			continue
		}
		if e, _ := h.excluded.Peek(exclusionKey{r.Account, s.Address}); e == nil || !now.Before(e.until) || rec.sent >= mostSent {
			best = s
		}
	}
	if best == nil {
		return Source{}, nil
	}
	if e, known := h.excluded.Peek(exclusionKey{r.Account, best.Address}); known {
		e.tries++
	}
	best.children++
	rec.add(r, best)
	return best.Source, rec.hashes
}

// stillHas reports whether an agent probably has the block, or is getting it. Without a cache it drops the block once its client
// and its children have had it. A large download's blocks wait in its window for a while, and in a crowd they spread for a while.
func (h *Home) stillHas(rec *record, s *source, small bool, now time.Time) bool {
	switch {
	case h.agentsKeep || s.root.sent.IsZero():
		return true
	case rec.isCrowd():
		return min(now.Sub(s.root.sent), now.Sub(s.joined)) <= briefLife
	}
	return !small && now.Sub(s.root.sent) <= briefLife
}

// beyondRoom is how many children it would have too many, with one more.
func (s *source) beyondRoom() int { return max(0, s.children+1-s.room) }

func (s *source) better(than *source) bool {
	return cmp.Or(cmp.Compare(s.beyondRoom(), than.beyondRoom()), cmp.Compare(s.depth, than.depth), cmp.Compare(s.children, than.children)) < 0
}

// add makes an agent a source. Without a parent it is a root.
//
// One that asks again moves as far forward as it may, and starts afresh. The rest of its broken
// branch is about to ask too, and would otherwise all get the block from the home.
func (rec *record) add(r Request, parent *source) {
	at := len(rec.sources)
	if earlier := rec.find(r); earlier != nil {
		rec.sources = slices.DeleteFunc(rec.sources, func(s *source) bool { return s == earlier })
		at = slices.Index(rec.sources, parent) + 1
	}
	if len(rec.sources) >= mostSources {
		return
	}
	s := &source{Source: r.source(), joined: time.Now(), room: min(int(r.Offer.Room), fanOut)}
	s.root = s
	if parent != nil {
		s.root = parent.root
		s.depth = parent.depth + 1
		s.parent = parent
	}
	rec.sources = slices.Insert(rec.sources, at, s)
}

func (rec *record) find(r Request) *source {
	asker := r.source()
	for _, s := range rec.sources {
		if s.Source == asker {
			return s
		}
	}
	return nil
}

// Send notes that the home sends the block itself. If it returns a Tee, the bytes must pass through that.
func (h *Home) Send(r Request) *Tee {
	h.mu.Lock()
	defer h.mu.Unlock()
	rec := h.records[r.Block]
	if r.Offer.Had > 0 {
		if rec != nil {
			rec.add(r, nil)
		}
		return nil
	}
	if rec == nil || !slices.ContainsFunc(rec.sources, func(s *source) bool { return h.stillHas(rec, s, r.Small, time.Now()) }) {
		return h.begin(r)
	}
	rec.sent++
	rec.wantHashes()
	if rec.hashes != nil {
		if !rec.hashes.isBroken() {
			rec.add(r, nil)
			return nil
		}
		rec.sources = nil // they were waiting for the same bytes, and are asking again
	}
	rec.add(r, nil)
	rec.hashes = newHashes(r.Length, h.cores)
	return rec.hashes.takeOver()
}

// begin is Send for a block's first reader.
func (h *Home) begin(r Request) *Tee {
	if len(h.records) >= mostRecords || r.Length > longestRun {
		return nil
	}
	rec := &record{sent: 1}
	h.records[r.Block] = rec
	time.AfterFunc(recordLife, func() { h.forget(r.Block, rec) })
	if r.Small {
		rec.add(r, nil)
		return nil
	}
	r.Offer.Room = 1 // it is probably the first for all of the file's blocks, and must pass each on
	rec.add(r, nil)
	rec.hashes = newHashes(r.Length, h.cores)
	rec.hashes.unwanted = true
	return rec.hashes.takeOver()
}

// Sent follows Send, when the last byte has left or the agent has.
func (h *Home) Sent(r Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if rec := h.records[r.Block]; rec != nil {
		if s := rec.find(r); s != nil {
			s.sent = time.Now()
		}
	}
}

func (h *Home) forget(b Block, rec *record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.records[b] == rec {
		delete(h.records, b)
	}
}
