package direct

import (
	"io"
	"net"
	"slices"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/stripe"
	"mayfly/internal/tier/race"
	"mayfly/internal/wire"
)

// patience is how long holders may deliver nothing, beyond half a fetch's slack, before a gateway is asked.
const patience = 100 * time.Millisecond

// grantHedge is when a second gateway is asked to wake the holders, if too few have dialled.
const grantHedge = 40 * time.Millisecond

// event is news of a holder. It has arrived, or sent its column of a piece, or else it is lost.
type event struct {
	conn    net.Conn
	column  int
	arrived bool
	piece   int // its index in the stripe
	bytes   []byte
}

// tell reports whether the fetch still took an interest.
func (f *fetch) tell(e event) bool {
	select {
	case f.events <- e:
		return true
	case <-f.ended:
		return false
	}
}

// listenToHolder passes on what an instance sends, until either side closes the connection.
func (f *fetch) listenToHolder(conn net.Conn, column int) {
	if column >= int(f.stripe.Data)+stripe.MaxParity || !f.tell(event{conn: conn, column: column, arrived: true}) {
		return
	}
	defer f.tell(event{conn: conn, column: column})
	for {
		h, _, err := wire.ReadFrame(conn, 0)
		if err != nil || h.Status != wire.OK || int(h.Call) >= len(f.pieces) {
			return
		}
		span := f.pieces[h.Call].span
		if _, length := span.InChunk(); h.Body != length {
			return
		}
		b := f.r.buffers.Get(h.Body)
		_, err = io.ReadFull(conn, b)
		good := err == nil && (column >= int(f.stripe.Data) || span.Verify(column, b))
		if !good || !f.tell(event{conn: conn, column: column, piece: int(h.Call), bytes: b}) {
			f.r.buffers.Put(b)
			return
		}
	}
}

// contest does the I/O of one race. It is for one goroutine.
type contest struct {
	*fetch
	race    *race.Race
	wanted  []*piece
	columns [][][]byte // by wanted piece, then by column
	conns   []net.Conn // by column
}

// fromHolders gets what it can from instances, or returns the agent that the gateway named instead.
func (f *fetch) fromHolders(refer bool) (peer *wire.Reader) {
	width := int(f.stripe.Data) + stripe.MaxParity
	c := contest{fetch: f, wanted: f.missing(), conns: make([]net.Conn, width)}
	for range c.wanted {
		c.columns = append(c.columns, make([][]byte, width))
	}
	defer c.close()
	// Holders dial before the gateway answers, so until then any column may come.
	c.race = race.New(time.Now(), race.Plan{
		Need: int(f.stripe.Data), Pieces: len(c.wanted), Held: 1<<width - 1, Due: f.due, Patience: patience + max(0, time.Until(f.due))/2,
	})
	answers := make(chan protocol.Granted, 2)
	ask := func(refer bool) { answers <- f.grant(refer) }
	go ask(refer)
	unanswered := 1
	var promised []int
	timer, hedge := time.NewTimer(time.Hour), time.NewTimer(grantHedge)
	defer timer.Stop()
	defer hedge.Stop()
	for c.step() {
		now := time.Now()
		timer.Reset(c.race.Deadline(now).Sub(now))
		select {
		case <-timer.C:
		case e := <-f.events:
			c.hear(e)
		case <-hedge.C:
			if refer && !c.race.EnoughAwake() {
				refer = false
				unanswered++
				go ask(false)
			}
		case granted := <-answers:
			if granted.Peer != nil && refer && len(f.missing()) == len(f.pieces) {
				return granted.Peer
			}
			promised = append(promised, granted.Columns...)
			if unanswered--; unanswered == 0 {
				hedge.Stop()
				c.expectOnly(promised)
			}
		}
	}
	return nil
}

// expectOnly gives up on the columns that have neither arrived nor been promised.
func (c *contest) expectOnly(promised []int) {
	for column, conn := range c.conns {
		if conn == nil && !slices.Contains(promised, column) {
			c.race.Lost(column)
		}
	}
}

func (c *contest) close() {
	for _, conn := range c.conns {
		hangUp(conn)
	}
	for _, columns := range c.columns {
		c.r.buffers.Put(columns...)
	}
}

func (c *contest) hear(e event) {
	switch {
	case e.arrived && c.conns[e.column] == nil:
		c.conns[e.column] = e.conn
		c.race.Awake(e.column)
	case e.conn != c.conns[e.column]:
		hangUp(e.conn)
		c.r.buffers.Put(e.bytes)
	case e.bytes == nil:
		c.race.Lost(e.column)
	default:
		if i := slices.Index(c.wanted, c.pieces[e.piece]); i >= 0 && c.race.Answered(time.Now(), i, e.column) {
			c.columns[i][e.column] = e.bytes
		} else {
			c.r.buffers.Put(e.bytes)
		}
	}
}

// step does what the race calls for, and reports whether it goes on. Where a gateway would
// turn to the bucket, an agent turns to a gateway.
func (c *contest) step() bool {
	for _, a := range c.race.Step(time.Now()) {
		switch a.Kind {
		case race.Sleep:
			hangUp(c.conns[a.Column])
		case race.Ask:
			c.ask(c.wanted[a.Piece].span, a.Column)
		case race.Assemble:
			if !c.assemble(a.Piece) {
				return false
			}
		case race.ReadBucket:
			return false
		}
	}
	return !c.race.Over()
}

func (c *contest) ask(span stripe.Span, column int) {
	want := wire.Range{Chunk: stripe.ChunkID{Stripe: c.stripe.ID, Column: uint8(column)}, Slack: time.Until(c.due)}
	want.Offset, want.Length = span.InChunk()
	// A dead connection fails its reader too, which reports it.
	_, _ = c.conns[column].Write(wire.Header{Kind: wire.KindGet, Call: uint32(span.From / pieceRows)}.Encode(want.Encode()))
}

// assemble completes a piece's data columns, and reports whether those that it rebuilt are right.
func (c *contest) assemble(i int) bool {
	p, columns, data := c.wanted[i], c.columns[i], int(c.stripe.Data)
	_, length := p.span.InChunk()
	var rebuilt []int
	for column := range data {
		if columns[column] == nil {
			rebuilt = append(rebuilt, column)
			columns[column] = c.r.buffers.Get(length)[:0]
		}
	}
	if rebuilt != nil {
		c.r.coder.Rebuild(data, columns)
	}
	for _, column := range rebuilt {
		if !p.span.Verify(column, columns[column]) {
			return false
		}
	}
	c.r.buffers.Put(columns[data:]...)
	c.columns[i] = nil
	p.finish(columns[:data:data])
	c.race.Assembled(i)
	c.r.fromInstances.Add(int64(p.span.Size()))
	return true
}
