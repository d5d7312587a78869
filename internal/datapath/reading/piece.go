package reading

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/hedge"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// piece is the bytes of a span, which is some rows of a stripe. They are on their way, or verified. All readers
// that want the same span at the same time share one piece. Spans name immutable bytes, so sharing
// and caching can never be stale.
type piece struct {
	span    stripe.Span
	ready   chan struct{} // closed once columns or err is set
	columns [][]byte      // data only
	// only, if set, lists the only columns that the piece is sure to have, since a short range needs no others (extent.go).
	only   hedge.Columns
	err    error
	origin *origin
	user   fair.User // who asked for it first
	guest  bool      // its home is another gateway

	// Guarded by the table's lock.
	private bool      // it is neither in the table nor in the cache
	shared  bool      // it has been given to another reader than the one it was fetched for
	unread  bool      // it was loaded from another zone, and no client has read it
	noted   time.Time // when the directory last heard of its use
	// tailUntil is set if the cache keeps it in place of instances, and says for how long it should.
	tailUntil time.Time
	readers   int
	job       *job          // nil once ready
	charge    int64         // against the readers' budget
	cached    bool          // counted against the cache instead
	young     bool          // counted against the young generation's budget, whether or not it is cached
	idle      *list.Element // in the cache, with no reader
	idleSince time.Time
}

func (p *piece) await(ctx context.Context) error {
	began := time.Now()
	defer func() { trace.FromContext(ctx).Waited(&p.origin.timeline, began, time.Now()) }()
	select {
	case <-p.ready:
		return p.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// arrived reports whether the piece's bytes are in hand.
func (p *piece) arrived() bool {
	select {
	case <-p.ready:
		return p.err == nil
	default:
		return false
	}
}

// rows returns the part of some columns that lies in a span. The piece must have all of that.
func (p *piece) rows(span stripe.Span, which hedge.Columns) (columns [][]byte) {
	start, _ := p.span.InChunk()
	offset, length := span.InChunk()
	for column := range which.All() {
		columns = append(columns, p.columns[column][offset-start:][:length])
	}
	return columns
}

// wantedOf returns the columns in only, or all data columns if that is empty.
func wantedOf(s stripe.Stripe, only hedge.Columns) hedge.Columns {
	return cmp.Or(only, hedge.First(int(s.Data)))
}

// isAbsent reports whether memory lacks the piece. It waits for the directory's answer, which comes before the bytes.
func (p *piece) isAbsent(ctx context.Context) bool {
	if !p.arrived() {
		select {
		case <-p.origin.located:
		case <-ctx.Done():
		}
	}
	return p.origin.absent.Load()
}

// origin tells those who wait for a piece how its fetch is going.
type origin struct {
	began    time.Time
	timeline trace.Timeline
	// located is closed once the directory has answered the fetch, or failed to.
	located chan struct{}
	once    sync.Once
	// absent is set by then if the answer was that memory lacks the stripe.
	absent atomic.Bool
	// needsBucket is set once the fetch cannot do without a bucket.
	needsBucket atomic.Bool
	// inHandAtHome is set if another gateway has sent the piece out of its own memory.
	inHandAtHome atomic.Bool
}

// source tells where a piece that has arrived came from, for a stream that began at some time.
func (o *origin) source(streamBegan time.Time) trace.Source {
	switch {
	case o.began.Before(streamBegan), o.inHandAtHome.Load():
		return trace.FromGateway
	case o.absent.Load(), o.needsBucket.Load():
		return trace.FromBucket
	}
	return trace.FromInstances
}

func (o *origin) setLocated(absent bool) {
	o.absent.Store(absent)
	o.once.Do(func() { close(o.located) })
}

// pieceOverhead is about what a piece takes beside its columns, with room for the collector's slack.
const pieceOverhead = 4 << 10

// footprint is the memory that a cached piece takes. For a tiny one that is far more than its
// bytes, since no buffer is under 4 KiB.
func footprint(columns [][]byte) int64 {
	size := pieceOverhead
	for _, column := range columns {
		size += cap(column)
	}
	return int64(size)
}

func sizeOf(pieces []*piece) (size int64) {
	for _, p := range pieces {
		size += int64(p.span.Size())
	}
	return size
}

// job is the pieces of one stripe that are fetched together.
type job struct {
	pieces    []*piece
	wanted    int      // unfinished pieces that have a reader
	standing  standing // of its user
	cancel    context.CancelFunc
	origin    *origin
	gathering gathering // see gather.go
}

// demand says how urgently a reader needs some pieces, and where they may come from.
type demand struct {
	wait bool      // it cannot go on without them; otherwise they are read-ahead
	due  time.Time // when the bytes are wanted; every queue serves the earliest first (due.go)
	load bool      // no client has asked: the stripe was just written in another zone (placing/load.go)
	peek bool      // the reader is no client, so the directory does not count a use of the stripe
	// forPeer means that another gateway has asked for them, so this one does not ask their home.
	forPeer bool
	// mayBypass means that they need not come from a peer whose link is full. See bypass.go.
	mayBypass bool
	// inHandOnly means that a peer should send them only if it has them already.
	inHandOnly bool
	// writer, if set, is the peer address of a gateway that has them.
	writer string
	// private means that its pieces come from the bucket alone, and are shared with nobody. See Intent.Stored.
	private bool
	// inTurn means that it has a turn at an overloaded bucket, and so may use it. See ration.go.
	inTurn bool
	only   hedge.Columns // see piece
	// wantsRest means that the client will probably ask for the rest of the stripe in other ranges. gathers means that
	// the job begins with a call of gather. See gather.go.
	wantsRest, gathers bool
	// thrifty means that the fetch makes fewer, larger requests to the bucket, although those take longer. See cold.go.
	thrifty bool
	// spares means that instances have the pieces, and that the bucket is asked only to spare them: their budget is used up,
	// or their answers are queueing (link.Window).
	spares bool
	// divisible means that if it has to wait for memory, it may be given only a few rows, from firstRow on.
	divisible bool
	firstRow  int
}

// useOf is what to tell the directory of a fetch of some pieces.
func (d demand) useOf(pieces []*piece) fleet.Use {
	switch {
	case d.peek:
		return fleet.Use{}
	case d.wantsRest && d.gathers:
		return fleet.WholeRead(pieces[0].span.Stripe)
	}
	return fleet.Use{Bytes: int(sizeOf(pieces))}
}
