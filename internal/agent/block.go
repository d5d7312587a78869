package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

// quietLimit is how long a gateway may send nothing before its health is looked at.
const quietLimit = 100 * time.Millisecond

// lastSourceGrace is how long the agent waits for a silent gateway that may be the last to have the bytes of a replaced
// linked object. It is short enough to leave time to look for them in the instances' memory within 3 s.
const lastSourceGrace = time.Second

var errGone = fmt.Errorf("no gateway has the rest of a linked object: %w", object.ErrChanged)

// block is a run of a download's bytes that comes from one source at a time, which is usually a gateway.
//
// The problem is that the client has been promised a length and an ETag, and then the
// gateway fails. Asking another for the key could yield a different version. So blocks are
// asked for with the download's ticket, which names the very bytes, and a block's source can
// be replaced at any byte:
//
//   - If the source breaks, the block resumes elsewhere.
//   - If the source falls quiet, it is kept, and races any other that route.Search asks. The
//     first to send a byte of the body wins. A gateway whose link is full sends the head of its
//     answer at once, and to change to it for that would be to start again at the back of a queue.
//
// For example, gateway A is killed after 7 of 8 MB, and the key has been deleted meanwhile.
// The agent posts the ticket to B, and asks for the last megabyte. The bytes are still in
// the bucket, because the download has been renewing a lease on two gateways.
//
// The agent's disk comes first, for as far as it has the bytes: see cached.go. A full gateway may send the block to the
// bucket instead: see spilled.go.
//
// A block is for one goroutine at a time.
type block struct {
	*Agent
	ctx   context.Context
	lease *lease
	key   route.Key
	slack time.Duration // how long its bytes can be put off at this machine's link
	// ahead is further slack, for a block that its client does not need yet. due is its place in the line for the link.
	// They are set only for a large download's blocks in the table, which then come one after another.
	ahead time.Duration
	due   time.Time
	// impatient is for a download whose client has been promised nothing yet. Open then gives
	// up as soon as a few gateways have refused, where it would otherwise keep trying.
	impatient bool
	secured   string // who keeps a linked object's bytes safe from an overwrite, as in protocol.SecuredHeader
	spill     string // how it would read from the bucket if its gateway were full, as in protocol.SpillHeader

	next, end int64    // the offsets in the body of the bytes that are still to come
	source    *answer  // nil when it has to be replaced
	spilled   *spilled // takes the place of source, unless it is nil
	disk      diskSource
	trace     blockTrace
}

func (b *block) done() bool { return b.next == b.end }

func (b *block) isOpen() bool { return b.source != nil || b.spilled != nil }

// Close implements blocks.Source.
func (b *block) Close() {
	b.dropSource()
	b.disk.flush()
}

func (b *block) dropSource() {
	b.source.close()
	b.source = nil
	if b.spilled != nil {
		b.spilled.Close()
		b.spilled = nil
	}
}

// closingBlock is a block as an io.ReadCloser.
type closingBlock struct{ *block }

func (b closingBlock) Close() error {
	b.block.Close()
	return nil
}

// Read implements blocks.Source.
func (b *block) Read(p []byte) (int, error) { return b.read(p, true) }

// read returns at least one byte or an error. With whole, it prefers to fill p.
func (b *block) read(p []byte, whole bool) (int, error) {
	p = p[:min(int64(len(p)), b.end-b.next)]
	if n := b.readDisk(p); n > 0 {
		return n, nil
	}
	offset := b.next
	n, err := b.readRemote(p, whole)
	b.disk.store(offset, p[:n])
	return n, err
}

func (b *block) readRemote(p []byte, whole bool) (int, error) {
	for {
		if b.spilled != nil {
			if n, err := b.readSpilled(p, whole); n > 0 || err != nil {
				return n, err
			}
		}
		if b.source != nil {
			c := b.source.conn
			if !c.local {
				b.awaitLink(c.socket, len(p))
			}
			_ = c.SetReadDeadline(time.Now().Add(quietLimit)) // a dead connection fails the read
			stop := context.AfterFunc(b.ctx, c.close)         // so that the gateway fetches no more for a client that has hung up
			n, err := c.readBody(p, whole)
			if !stop() {
				return 0, context.Cause(b.ctx)
			}
			if n > 0 {
				b.advance(n)
				return n, nil
			}
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				b.logger.Debug("resuming a read", "gateway", b.source.address, "offset", b.next, "error", err)
				b.dropSource()
			}
		}
		if err := b.findSource(true, nil); err != nil {
			return 0, err
		}
	}
}

// awaitLink returns when so many of the block's bytes may be read from a socket.
func (b *block) awaitLink(socket net.Conn, bytes int) {
	began := time.Now()
	b.inlet.admit(b.ctx, socket, b.slack, cmp.Or(b.due, began.Add(b.slack)), bytes)
	b.trace.link += time.Since(began)
}

func (b *block) advance(n int) {
	b.next += int64(n)
	if b.done() {
		b.pool.put(b.source.conn)
		b.source = nil
	}
}

// Open implements blocks.Source.
func (b *block) Open() error {
	if b.isOpen() || b.isOnDisk() {
		return nil
	}
	return b.findSource(!b.impatient, nil)
}

// findSource waits for the present source, if there is one, or for another gateway to answer.
// With insist, it keeps trying after gateways have refused. extra is added to each request. If it returns nil,
// either b.source or b.spilled is set.
func (b *block) findSource(insist bool, extra http.Header) error {
	for {
		found, err := b.askGateways(insist, extra)
		if err != nil {
			return err
		}
		b.trace.request = found.Header.Get("X-Amz-Request-Id")
		if !found.spills() {
			b.source = found
			return nil
		}
		// After each failure at the bucket, the block offers a simpler way to read there, or none. So this loop ends.
		if err := b.followSpill(found, insist); err != nil || b.spilled != nil {
			return err
		}
	}
}

// askGateways returns an answer that has the block's next bytes, or says where they are.
func (b *block) askGateways(insist bool, extra http.Header) (*answer, error) {
	offer := ""
	if b.source == nil { // a quiet source may be the last with the bytes, so it is never traded for a bucket's address
		offer = b.spillOffer(b.spill)
	}
	offset, length := b.next, b.end-b.next // an attempt that lost may outlast this call
	resume := func(ctx context.Context, address string, mayTurnAway bool, secured string) (*answer, error) {
		r := b.lease.request(ctx, address, protocol.ResumePath)
		r.header.Set(protocol.OffsetHeader, strconv.FormatInt(offset, 10))
		r.header.Set(protocol.LengthHeader, strconv.FormatInt(length, 10))
		if secured != "" {
			r.header.Set(protocol.SecuredHeader, secured)
		}
		if b.ahead > 0 {
			r.header.Set(protocol.AheadHeader, strconv.FormatInt(b.ahead.Milliseconds(), 10))
		}
		if offer != "" {
			r.header.Set(protocol.SpillHeader, offer)
		}
		maps.Copy(r.header, extra)
		found, err := b.fetch(ctx, address, r, mayTurnAway)
		if err == nil && found.StatusCode/100 == 2 {
			b.lease.confirm()
		}
		if err != nil || found.holds(length) || extra != nil && found.refers() || offer != "" && found.spills() || found.crowded() || found.gone() || found.refused() {
			return found, err
		}
		found.close()
		return nil, refusal(address, found.Response, found.whole)
	}

	plan := route.Search{Key: b.key, Begun: insist}
	var found *answer
	var err error
	if quiet := b.source; quiet != nil {
		b.source = nil // the search closes it, unless it wins
		found, err = b.race(plan, quiet, func(ctx context.Context, address, secured string) (*answer, error) {
			rival, err := resume(ctx, address, false, secured)
			if err != nil || !rival.holds(length) {
				return rival, err
			}
			return await(ctx, rival)
		})
	} else {
		secured := b.secured
		found, err = b.askHome(b.ctx, plan, func(ctx context.Context, address string, mayTurnAway bool) (*answer, error) {
			return resume(ctx, address, mayTurnAway, secured)
		})
	}
	if err != nil {
		return nil, err
	}
	if found.gone() {
		found.close()
		return nil, errGone
	}
	if found.StatusCode/100 != 2 && !found.spills() {
		found.close()
		return nil, refusal(found.address, found.Response, found.whole)
	}
	return found, nil
}

// race returns a quiet source once it has sent more, or else the first rival that does.
//
// To secure a download is to keep its bytes readable even if its linked object is replaced (outlast.go). Unless the agent
// has done that itself, the quiet source may be the last gateway that has those bytes. So while that source lasts, a rival
// wins only by securing all the rest, and a rival's answer that the bytes are gone does not end the download.
func (b *block) race(plan route.Search, quiet *answer, ask func(ctx context.Context, address, secured string) (*answer, error)) (*answer, error) {
	secured := b.secured
	demanded := cmp.Or(secured, protocol.ByGateway) // without a plan, only the gateways know whether the bytes can vanish
	var broken atomic.Bool
	s := b.newSearch(b.ctx, plan)
	s.start(quiet.address, func(ctx context.Context, _ string) (*answer, error) {
		source, err := await(ctx, quiet)
		broken.Store(err != nil)
		return source, err
	})
	return s.run(func(ctx context.Context, address string) (*answer, error) {
		if secured != protocol.ByAgent && !broken.Load() {
			rival, err := ask(ctx, address, demanded)
			if err != nil || !rival.gone() {
				return rival, err
			}
			rival.close()
			if err := b.awaitLoss(ctx, quiet.address, &broken); err != nil {
				return nil, err
			}
		}
		return ask(ctx, address, secured)
	})
}

// awaitLoss returns nil once a source is broken, or its gateway has been silent for lastSourceGrace.
func (b *block) awaitLoss(ctx context.Context, address string, broken *atomic.Bool) error {
	for silence := time.Duration(0); silence < lastSourceGrace && !broken.Load(); silence += lookAgain {
		if !sleep.For(ctx, lookAgain) {
			return ctx.Err()
		}
		if b.monitor.awaitedHealth(address) != route.Silent {
			silence = 0
		}
	}
	return nil
}

// await returns a source once it has sent more.
func await(ctx context.Context, source *answer) (*answer, error) {
	stop := context.AfterFunc(ctx, source.conn.close)
	_ = source.conn.SetReadDeadline(time.Time{}) // a dead connection fails the read
	_, err := source.conn.in.Peek(1)
	if !stop() || err != nil {
		source.close()
		return nil, explain(ctx, source.address, err)
	}
	return source, nil
}
