package agent

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
	"mayfly/internal/spare"
)

const (
	// slowWait is how long a client may keep a block waiting. It is under the 2 s for which
	// read-ahead may be kept.
	slowWait = 1400 * time.Millisecond
	// clientCheck is how often a write to a slow client stops, so that its pace is judged.
	clientCheck = 400 * time.Millisecond
	// A client that will probably hang up early is given its first skimmed bytes as they arrive, without waiting for a
	// full buffer.
	skimmed = 512 << 10
	// Once such a client has taken readsOn bytes, it probably wants the rest. If the agent has a disk cache, the download
	// then changes to blocks, which it shares with the machine's other tasks.
	readsOn = protocol.UsualBlock
)

// journal/agents-table.md has the reasons for these.
const (
	// firstWindow is how many bytes of one object may have been asked for and not yet given to
	// clients. It allows 2.5 GB/s, since a block takes 40 ms to come.
	firstWindow = 96 << 20
	// wideWindow replaces firstWindow for a client that has read fast enough to empty it within half a second.
	wideWindow = 192 << 20
	quickRate  = 2 * wideWindow // bytes a second

	// A download that waits for another download's fetch tries by itself if that fetch fails, unless it has already waited
	// for retryShared. After that, a search of its own could keep its client waiting for over 30 s.
	retryShared = 10 * time.Second
)

var errNarrow = errors.New("the rest of the download should come as one block")

// download is one object's body on its way to a client.
//
// The problem: if a whole download came from one gateway, a large one would fill that
// gateway's link for a second while others stood idle, and so would a few readers of one file.
//
// So the gateway that is asked first only resolves the key, and answers with a ticket and a
// plan, which cuts the body into blocks. The blocks' homes are spread evenly over the zone's
// gateways (route.View.Rank). Every download then loads all links alike, and all readers of
// a block meet at its home, where they share one fetch. On this machine they meet in the
// table (package blocks), where a download claims the blocks that lie within its window.
//
// For example, a file of 200 MB has 24 blocks. The first 12 are claimed at once, and more
// whenever the client has had a block. If the client turns out slow, the download narrows: it releases
// all its claims, and the rest of the body comes straight from one gateway. So does a body that comes
// without a plan, and a block for which the table has no room. See journal/the-peak.md.
type download struct {
	*Agent
	ctx      context.Context
	path     string
	slack    time.Duration
	skims    bool // the client will probably hang up early
	mayWiden bool // the download skims, and changes to blocks if its client keeps reading
	guesses  bool // it has no client, and fetches what one will probably ask for next (ahead.go)

	lease        *lease
	disk         onDisk
	began        time.Time
	length, sent int64
	waited       time.Duration // for the client, in all

	reader *blocks.Reader // nil unless the body comes in the plan's blocks
	place  protocol.Place
	plan   protocol.Plan // what has not been asked for
	asked  int64         // the offset at which that begins
	pieces []*piece      // what has been asked for, and is still to be sent
	rest   *block        // all that remains, once the download has narrowed

	turn   *turn // in a crowd
	paused bool  // its client has not taken the last write within clientCheck

	// These let the download finish although its linked object is replaced. See outlast.go.
	staysWide bool          // it must not narrow, since no gateway could keep the rest safe from an overwrite
	spare     *spare.Keeper // an unread GET of the old version, to finish from; nil unless the download needs one
}

// piece is a run of the body, within one block. It has either a claim or a block of its own.
type piece struct {
	key    route.Key
	end    int64
	waited time.Duration // the download's, when the piece was asked for
	claim  *blocks.Claim
	direct *block
}

func (p *piece) close() {
	if p.claim != nil {
		p.claim.Release()
	} else {
		p.direct.Close()
	}
}

// takeOver takes over the first gateway's answer. With a plan, the download enters the table. Without one, its body
// is one piece.
func (d *download) takeOver(found *answer, key route.Key) (err error) {
	slack, _ := strconv.ParseInt(found.Header.Get(protocol.SlackHeader), 10, 64) // absent is 0
	d.slack = time.Duration(slack) * time.Millisecond
	d.began = time.Now()
	d.lease = d.newLease(found.holder, takeTicket(found.Header))
	d.lease.keepUntil(d.ctx)

	place, placeErr := protocol.ParsePlace(found.Header.Get(protocol.PlaceHeader))
	if placeErr == nil {
		d.disk = d.findOnDisk(place)
	}
	if found.Header.Get(protocol.PlanHeader) == "" {
		return d.takeBody(found, key, place)
	}
	found.close()
	d.place = place
	d.plan, err = protocol.ParsePlan(found.Header.Get(protocol.PlanHeader), found.Header.Get(protocol.PositionsHeader))
	if err = cmp.Or(err, placeErr); err != nil {
		return err
	}
	for _, length := range d.plan.Lengths {
		d.length += length
	}
	d.enterTable()
	return nil
}

// takeBody is for an answer without a plan. The body follows that answer, unless the gateway has deferred it, which
// means that the agent must fetch it with the ticket.
func (d *download) takeBody(found *answer, key route.Key, place protocol.Place) (err error) {
	deferred := found.Header.Get(protocol.DeferredHeader)
	d.length = found.ContentLength
	if deferred != "" {
		d.length, err = strconv.ParseInt(deferred, 10, 64)
	}
	body := d.newBlock(d.ctx, key, 0, d.length)
	body.disk.unread = place.MayVanish && !d.securedByDisk()
	if deferred != "" || !body.disk.unread && d.disk.kept().Serves(place, d.length, d.skims) {
		found.close()
	} else {
		body.source = found
	}
	d.sendAs(body)
	if d.mayWiden = d.skims && d.disk.object != nil && !place.MayVanish; d.mayWiden {
		d.place = place
	}
	return err
}

// sendAs makes one block all that is left of the body.
func (d *download) sendAs(rest *block) {
	d.pieces = []*piece{{key: rest.key, end: rest.end, direct: rest}}
}

func (d *download) enterTable() {
	d.reader = d.table.Open(blocks.Download{
		Object: d.place.Object, From: d.place.Offset + d.sent, To: d.place.Offset + d.length, Large: d.slack > 0, MayKeep: d.place.MayKeep,
	})
}

// awaitStart returns once the client may be promised the body.
func (d *download) awaitStart() error {
	if d.place.MayVanish && !d.securedByDisk() {
		return d.secure()
	}
	return d.openFirst()
}

// openFirst returns once the first piece has a source.
func (d *download) openFirst() error {
	first := d.pieces[0]
	if first.claim != nil {
		if err := first.claim.Opened(d.ctx); !d.goesOnAlone(first, err, d.began) {
			return err
		}
	}
	first.direct.impatient = true
	return first.direct.Open()
}

// takeTicket removes the ticket from an answer's header, which would otherwise keep it in memory after it has been renewed.
// Deleting it is not enough, since net/http keeps the values of all headers in one array.
func takeTicket(header http.Header) string {
	ticket := header.Get(protocol.TicketHeader)
	clear(header.Values(protocol.TicketHeader))
	header.Del(protocol.TicketHeader)
	return ticket
}

func (d *download) newBlock(ctx context.Context, key route.Key, from, to int64) *block {
	b := &block{Agent: d.Agent, ctx: ctx, lease: d.lease, disk: d.disk.source(), key: key, slack: d.slack, next: from, end: to}
	b.spill = protocol.InSegments
	if d.skims { // reading whole segments, it would wait for a whole stripe and waste most of it
		b.spill = protocol.InColumns
	}
	if d.place.MayVanish {
		b.secured = protocol.ByAgent
	}
	return b
}

// topUp asks for pieces until the window or the table is full. The piece to send now is always asked for, and the
// window always has room for one more.
func (d *download) topUp() {
	if d.reader == nil {
		return
	}
	window := int64(firstWindow)
	if d.sent > 0 && d.waited.Seconds() < float64(d.sent)/quickRate {
		window = wideWindow
	}
	if d.skims { // it may still hang up
		window = min(window, d.sent)
	}
	window = d.reader.Window(d.fitToDisk(window))
	if d.place.MayVanish && d.length <= alwaysHeld {
		window = alwaysHeld
	}
	for len(d.plan.Lengths) > 0 {
		end := d.asked + d.plan.Lengths[0]
		ahead := len(d.pieces) > 0
		if ahead && d.crowd.crowded() || len(d.pieces) > 1 && end-d.sent > window {
			return
		}
		p := &piece{key: route.KeyOfFirst(d.path, d.plan), end: end, waited: d.waited}
		start := d.place.Offset // of the body, in the object
		p.claim = d.reader.Claim(start+d.asked, start+end, ahead, d.fetchAt(p.key, float64(d.asked-d.sent)/float64(max(window, end-d.sent))))
		if p.claim != nil && !p.claim.Own && !d.lease.isGood(d.ctx) { // no gateway has judged this ticket for those bytes
			p.claim.Release()
			p.claim = nil
		}
		switch {
		case p.claim != nil:
			p.end = p.claim.To - start
		case ahead:
			return
		default:
			p.direct = d.newBlock(d.ctx, p.key, d.asked, end)
		}
		d.pieces = append(d.pieces, p)
		d.plan.Skip(p.end - d.asked)
		d.asked = p.end
	}
}

// fetchAt returns how the table gets bytes of the block that has that key.
// depth is how far into the window it lies, from 0 to 1.
func (d *download) fetchAt(key route.Key, depth float64) blocks.Fetch {
	start := d.place.Offset // of the body, in the object
	return func(ctx context.Context, from, to int64) blocks.Source {
		b := d.newBlock(ctx, key, from-start, to-start)
		b.impatient = from == start
		if d.slack > 0 {
			b.ahead = time.Duration(depth * float64(protocol.MostAhead))
			b.due = time.Now().Add(d.slack + b.ahead)
		}
		var source blocks.Source = b
		if b.isOnDisk() { // it needs neither the link nor another agent
			return source
		}
		if d.relays != nil {
			source = &sharedBlock{block: b, object: d.place.Object, start: start}
		}
		return d.logIfSlow(d.inlet.counting(source, d.slack), b)
	}
}

// goesOnAlone reports whether the download can go on after a claim has failed with err. It can if the table dropped the
// bytes, or if it was another download's fetch that failed, as when that one's ticket has been revoked. The piece then
// gets a block of its own for the rest.
func (d *download) goesOnAlone(p *piece, err error, since time.Time) bool {
	another := errors.Is(err, blocks.ErrSource) && !p.claim.Own && time.Since(since) < retryShared
	if !another && !errors.Is(err, blocks.ErrDropped) {
		return false
	}
	d.logger.Debug("fetching a block alone", "offset", d.sent, "error", err)
	p.claim.Release()
	p.claim = nil
	p.direct = d.newBlock(d.ctx, p.key, d.sent, p.end)
	return true
}

// close gives up all sources of bytes.
func (d *download) close() {
	d.turn.end()
	d.leaveTable()
	if d.spare != nil {
		d.spare.Close()
		d.spare = nil
	}
}

func (d *download) leaveTable() {
	for _, p := range d.pieces {
		p.close()
	}
	if d.reader != nil {
		d.reader.Close()
	}
	d.pieces = nil
	d.reader = nil
}

// serve sends the status and the body.
func (d *download) serve(w http.ResponseWriter, status int) error {
	w.Header().Set("Content-Length", strconv.FormatInt(d.length, 10))
	w.WriteHeader(status)
	if answer, timed := w.(*timedAnswer); timed {
		defer func() { answer.clientTook.Add(int64(d.waited)) }()
	}
	return writeToSocket(w, d.sendBody)
}

func (d *download) sendBody(client net.Conn) (int64, error) {
	err := d.sendPieces(client)
	if errors.Is(err, errNarrow) {
		d.close()
		d.sendAs(d.rest)
		if err = d.awaitClientInCrowd(client); err == nil {
			err = d.sendPieces(client)
		}
	}
	if errors.Is(err, errGone) && d.spare != nil {
		err = d.sendSpare(client)
	}
	if err != nil && d.ctx.Err() == nil {
		d.complaints.Do(func() { d.logger.Warn("a read failed in mid-body", "sent", d.sent, "error", err) })
	}
	return d.sent, err
}

func (d *download) sendPieces(client net.Conn) error {
	for len(d.pieces) > 0 {
		p := d.pieces[0]
		if err := d.send(client, p); err != nil {
			return err
		}
		p.close()
		d.pieces = d.pieces[1:]
		d.topUp()
	}
	return nil
}

// send passes a piece on as it arrives.
func (d *download) send(client net.Conn, p *piece) error {
	if p.claim != nil {
		progress := time.Now()
		err := p.claim.Copy(d.ctx, func(bytes []byte) error {
			defer func() { progress = time.Now() }()
			return d.give(client, bytes)
		})
		if !d.goesOnAlone(p, err, progress) {
			return err
		}
	}
	for slow := false; !p.direct.done(); {
		buffer, release := d.buffers.get(slow)
		n, err := p.direct.read(buffer, !d.skims || d.sent >= skimmed)
		before := d.waited
		if err == nil {
			err = d.give(client, buffer[:n])
		}
		release()
		if err != nil {
			return err
		}
		if d.mayWiden && d.sent >= readsOn && d.sent < d.length {
			d.widen()
			return nil
		}
		slow = d.waited-before > quietLimit
	}
	return nil
}

// give writes to the client. It returns errNarrow if the client is too slow for blocks, or if a crowd
// needs the memory of its read-ahead. A download whose blocks are in the disk cache does not narrow, since it finds them
// there once the table has dropped them.
func (d *download) give(client net.Conn, bytes []byte) error {
	for progress := time.Now(); len(bytes) > 0; {
		began := time.Now()
		if d.reader != nil && (d.tooSlow() || d.inTheWay()) && !d.staysWide && !d.disk.has(d.sent, d.sent+1) {
			if err := d.narrow(); !errors.Is(err, errGone) {
				return err
			}
			d.staysWide = true
			continue
		}
		patience := clientCheck
		if d.turn.lasts() { // others wait for it
			patience = quietLimit
		}
		_ = client.SetWriteDeadline(began.Add(patience)) // a dead connection fails the write
		n, err := client.Write(bytes)
		bytes = bytes[n:]
		d.sent += int64(n)
		if d.spare != nil {
			d.spare.Advance(int64(n))
		}
		d.waited += time.Since(began)
		if n > 0 {
			progress = time.Now()
		}
		slow := errors.Is(err, os.ErrDeadlineExceeded) && time.Since(progress) < stallLimit
		if err != nil && !slow {
			return err
		}
		d.paused = slow && patience == clientCheck
		if slow {
			d.turn.end()
		}
	}
	return nil
}

func (d *download) tooSlow() bool { return d.waited-d.pieces[0].waited >= slowWait }

// inTheWay reports whether a crowd needs the download's blocks. A short one keeps its read-ahead, since it would only fetch that again.
func (d *download) inTheWay() bool {
	return (d.paused || len(d.pieces) > 1 && d.length > protocol.LongestShort) && d.crowd.crowded()
}

// widen has the rest of a body without a plan come in blocks of the usual size.
func (d *download) widen() {
	d.mayWiden = false
	d.plan = protocol.UsualPlan(d.place.Offset+d.sent, d.place.Offset+d.length)
	d.asked = d.sent
	d.enterTable()
}

// narrow prepares to fetch the rest of the body as one block, outside the table, and returns errNarrow.
func (d *download) narrow() error {
	d.rest = d.newBlock(d.ctx, d.pieces[0].key, d.sent, d.length)
	d.rest.spill = protocol.InColumns // a slow client must hold no memory
	if d.place.MayVanish {
		return cmp.Or(handOver(d.rest), errNarrow)
	}
	return errNarrow
}
