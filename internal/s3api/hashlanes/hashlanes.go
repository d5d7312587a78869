// Package hashlanes computes the MD5 or the SHA-256 of many streams for much less than each would cost alone.
//
// Each step of such a hash needs the result of the one before, so a single stream leaves most of a core idle.
// But a vector unit can take MD5's step in eight or sixteen streams at once, and the instructions for SHA-256 can
// work on two in turn. Each stream then moves a little more slowly than it would on a core of its own.
// Intel's gain nothing from the second stream, so a crowd of SHA-256s takes the vector unit there.
//
// The package guarantees that a stream's hash ends in the state that writing its blocks to it,
// in order, would have left; and that a few MD5s on idle cores, or any streams on a processor without
// those instructions, are hashed by the standard library, each on a core of its own.
// See journal/write-cost.md and journal/write-path-cores.md.
package hashlanes

import (
	"hash"
	"runtime"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
)

// See journal/slow-clients.md for BlockSize. See journal/write-cost.md for width.
const (
	// BlockSize is the unit in which streams are hashed.
	BlockSize = 256 << 10

	width = 16
	// Streams that are hashed apart may take 1/spareShare of the cores.
	spareShare = 4
	// On full cores a step lets up to mostPassing others go first, until it has worthGathering streams. An upload takes
	// about five turns to bring a block. See journal/overload.md.
	worthGathering, mostPassing = 8, 48
)

// Algorithm is a kind of hash.
type Algorithm int

// Streams of the first two must be fresh from md5.New and sha256.New. Others have no lanes.
const (
	MD5 Algorithm = iota
	SHA256
	Other
	Algorithms // is how many there are
)

// Pool hashes streams of one algorithm, on goroutines that exist only while there is work. The zero value is
// ready, and it is safe for concurrent use.
type Pool struct {
	Algorithm Algorithm
	// Cores, if set, is the line in which each step of the work takes a turn. While one waits, more
	// streams come to have a block ready, so the fuller the cores are, the cheaper hashing becomes.
	Cores *turns.Line

	mu      sync.Mutex
	ready   fair.Queue[*Stream] // those that have a block waiting and none being hashed
	active  int                 // streams that have a block waiting or being hashed
	workers int
	// latest are the streams of the last few blocks that were added.
	latest [3]*Stream
}

// Stream is a sequence of blocks for one hash.
type Stream struct {
	pool *Pool
	hash hash.Hash
	user fair.User
	jobs []job // guarded by the pool; the first may be being hashed
}

type job struct {
	stream *Stream
	block  *[BlockSize]byte
	done   func()
}

// NewStream returns a stream that feeds h, which must be a fresh hash of the pool's algorithm. The caller may
// use h again once its last block is done.
func (p *Pool) NewStream(h hash.Hash, user fair.User) *Stream {
	return &Stream{pool: p, hash: h, user: user}
}

// Add queues the stream's next block, and returns at once. When the block has been hashed,
// done is called on another goroutine, which it must not keep waiting.
func (s *Stream) Add(block *[BlockSize]byte, done func()) {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = [...]*Stream{s, p.latest[0], p.latest[1]}
	s.jobs = append(s.jobs, job{s, block, done})
	if len(s.jobs) == 1 {
		p.active++
		p.ready.Push(s.user, s, time.Time{}, BlockSize)
		p.hire()
	}
}

// plan says how many workers the active streams call for, and how many streams each should take.
func (p *Pool) plan() (workers, streams int) {
	streams, widest := p.Algorithm.lanes()
	if p.hasCoreForEach() {
		streams = 1
	} else if p.isCrowded() {
		streams = widest
	}
	return min((p.active+streams-1)/streams, runtime.GOMAXPROCS(0)), streams
}

// hasCoreForEach reports whether idle cores should buy time. A body's answer waits for its MD5, which is a quarter quicker on
// a core of its own. Its SHA-256 is ahead of that even in a pair.
func (p *Pool) hasCoreForEach() bool {
	cores := p.Cores
	return p.Algorithm == MD5 && cores != nil && p.active*spareShare <= cores.Capacity() && cores.Waiting(turns.Serving)+cores.Waiting(turns.Coding) == 0
}

// isCrowded reports whether bodies wait for the cores rather than for their hashes, so that only the cost counts.
func (p *Pool) isCrowded() bool {
	return p.Cores != nil && (p.active >= max(worthGathering, 2*p.Cores.Capacity()) || p.Cores.Waiting(turns.Coding) >= worthGathering)
}

// hire starts a worker if one is missing.
func (p *Pool) hire() {
	if wanted, _ := p.plan(); p.workers < wanted && p.ready.Len() > 0 {
		p.workers++
		go p.work()
	}
}

func (p *Pool) work() {
	for jobs := p.exchange(nil); len(jobs) > 0; jobs = p.exchange(jobs) {
		jobs = p.hash(jobs)
		for _, j := range jobs {
			j.done()
		}
	}
}

// hash does one step. It serves many bodies, so it has a class of its own in the line for the cores,
// and does not wait behind a whole crowd's copying. It returns the jobs, with any that have joined them.
func (p *Pool) hash(jobs []job) []job {
	if p.Cores != nil {
		jobs = p.awaitTurn(jobs)
		defer p.Cores.Leave()
	}
	_, widest := p.Algorithm.lanes()
	p.Algorithm.hashTogether(widest, jobs)
	return jobs
}

// awaitTurn returns with a turn at the cores. While several uploads wait for one too, it lets them bring more blocks
// first. Otherwise each block would be hashed alone as it comes, at several times the cost, just when the cores are short.
func (p *Pool) awaitTurn(jobs []job) []job {
	p.Cores.Enter(BlockSize)
	_, lanes := p.Algorithm.lanes()
	if lanes == 1 || !p.hasSeveralStreams() {
		return jobs
	}
	for range mostPassing {
		if len(jobs) == lanes || p.Cores.Waiting(turns.Coding) < worthGathering {
			break
		}
		p.Cores.Leave()
		p.Cores.Enter(BlockSize)
		p.mu.Lock()
		jobs = p.take(jobs, lanes)
		p.mu.Unlock()
	}
	return jobs
}

func (p *Pool) hasSeveralStreams() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	a, b, c := p.latest[0], p.latest[1], p.latest[2]
	return c != nil && a != b && b != c && a != c
}

// take adds ready streams' jobs, up to so many in all. The caller holds p.mu.
func (p *Pool) take(jobs []job, most int) []job {
	for len(jobs) < most && p.ready.Len() > 0 {
		jobs = append(jobs, p.ready.Pop().jobs[0])
	}
	return jobs
}

// exchange takes back a worker's finished jobs and gives it the next. With none it must end.
func (p *Pool) exchange(finished []job) (next []job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, j := range finished {
		s := j.stream
		s.jobs = slices.Delete(s.jobs, 0, 1)
		if len(s.jobs) > 0 {
			p.ready.Push(s.user, s, time.Time{}, BlockSize)
		} else {
			p.active--
		}
	}
	wanted, streams := p.plan()
	if p.workers > wanted || p.ready.Len() == 0 {
		p.workers--
		return nil
	}
	next = p.take(finished[:0], streams)
	p.hire()
	return next
}

func hashApart(jobs []job) {
	for _, j := range jobs {
		j.stream.hash.Write(j.block[:])
	}
}
