package link

import (
	"net"
	"slices"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/cluster/network/splittls"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// sealStep is how much of a chunk is sealed and sent at once. It stays in a core's own cache meanwhile.
const sealStep = 256 << 10

// socket is a connection that an instance dialled. Its remote's lock guards it.
type socket struct {
	conn     *splittls.Conn
	calls    map[uint32]*call
	lastCall uint32
	// A put is sent only once lastPut has been answered. The kernel would take several at once, and nothing overtakes them there.
	lastPut      uint32
	lastPutBegan time.Time
	// Small frames overtake puts, which take the instance milliseconds to read.
	small   net.Buffers // wrapped already
	puts    []*call
	writing bool // the writer has taken frames from those queues
	kick    chan struct{}
	closed  chan struct{}
}

// call is a request that awaits its reply.
type call struct {
	sent        time.Time // zero if its round trip says nothing about this gateway
	socket      *socket
	id          uint32
	head        []byte
	least, most int // bound the body of a reply that makes sense
	offset      int // of that body, in its chunk
	done        func([]byte, error)
	// For a put: written is closed once body is no longer being read.
	stripe  stripe.Stripe
	seal    wire.Seal
	body    [][]byte
	size    int // of body
	written chan struct{}
}

// serve makes conn the instance's socket, and reads it until it breaks.
func (r *remote) serve(conn *splittls.Conn) {
	s := &socket{conn: conn, calls: map[uint32]*call{}, kick: make(chan struct{}, 1), closed: make(chan struct{})}
	r.update(func() {
		if r.retired {
			s.close(ErrSuperseded)
			return
		}
		if r.socket != nil {
			r.socket.close(ErrSilent)
		}
		r.socket = s
		r.hungUp = false
		r.failure = nil
		if r.period != nil {
			r.sendHold()
		} else {
			r.sendRelease()
		}
	})
	go r.write(s)
	for r.receive(s) == nil {
	}
	r.update(func() {
		if r.socket != s {
			return // we closed it
		}
		s.close(ErrSilent)
		r.socket = nil
		r.hungUp = true
		if r.period != nil {
			r.period.confirmed = false
		}
		select {
		case r.hub.hungUp <- wire.Instance{Slot: r.slot, Boot: r.boot, Generation: r.generation}:
		default:
		}
	})
}

// receive reads one frame and hands it to whoever waits for it.
func (r *remote) receive(s *socket) error {
	h, _, err := wire.ReadFrame(s.conn, 0)
	if err != nil {
		return err
	}
	if h.Kind == wire.KindAwake && h.Body == 0 {
		r.update(func() { r.heard(); r.confirmed(h.Call) })
		return nil
	}
	r.mu.Lock()
	r.heard()
	c := s.calls[h.Call]
	r.mu.Unlock()
	if h.Kind != wire.KindReply || c != nil && (h.Body > c.most || h.Status == wire.OK && h.Body < c.least) {
		return wire.ErrMalformed
	}
	if c != nil && !c.sent.IsZero() {
		r.hub.delays.answered(time.Since(c.sent))
	}
	var body []byte
	if h.Body > 0 {
		body = r.hub.buffers.Get(h.Body)
		began := time.Now()
		if err := s.conn.ReadBody(body, h.Seal.IsZero()); err != nil {
			return err
		}
		r.hub.timeBody(h.Body, began, false)
		if c != nil && !h.Seal.IsZero() {
			h.Seal.From(c.offset).XORKeyStream(body, body)
		}
	}

	err = statusError(h.Status)
	r.mu.Lock()
	if h.Generation.Compare(r.generation) < 0 {
		r.hub.fenced.Add(1)
		err = ErrSuperseded
	}
	if s.calls[h.Call] != c { // it has been withdrawn meanwhile, or had not been made when this answer began
		c = nil
	} else {
		delete(s.calls, h.Call)
	}
	if h.Call == s.lastPut && c != nil {
		r.hub.timeBody(c.size, s.lastPutBegan, true)
	}
	if h.Call == s.lastPut && len(s.puts) > 0 {
		s.prompt()
	}
	r.mu.Unlock()
	if c == nil || err != nil {
		r.hub.buffers.Put(body)
		body = nil
	}
	if c != nil {
		c.done(body, err)
	}
	return nil
}

// timeBody tells the window of a body that has just ended. One that may have waited for this gateway's cores counts as quick.
func (h *Hub) timeBody(bytes int, began time.Time, isPut bool) {
	if h.cfg.Cores.Full() {
		began = time.Now()
	}
	h.Window.NoteInstance(bytes, time.Since(began), isPut)
}

func (r *remote) heard() {
	if r.period != nil {
		r.period.heard = time.Now()
	}
}

func statusError(s wire.Status) error {
	switch s {
	case wire.OK:
		return nil
	case wire.Missing:
		return ErrMissing
	case wire.Stale:
		return ErrSuperseded
	case wire.Throttled:
		return ErrThrottled
	}
	return ErrFailed
}

// write sends what is queued until the socket closes.
func (r *remote) write(s *socket) {
	for {
		r.mu.Lock()
		frames := s.small
		s.small = nil
		var put *call
		if len(s.puts) > 0 && s.calls[s.lastPut] == nil {
			put = s.puts[0]
			s.lastPut, s.lastPutBegan = put.id, time.Now()
			s.puts = s.puts[1:]
			frames = append(frames, s.wrap(put.message()...)...)
		}
		s.writing = len(frames) > 0
		r.mu.Unlock()

		if len(frames) == 0 {
			select {
			case <-s.kick:
				continue
			case <-s.closed:
				return
			}
		}
		var err error
		if put == nil || put.seal.IsZero() {
			_, err = buffer.Write(s.conn.Socket(), frames)
		} else {
			err = r.writeSealed(s, frames, put)
		}
		if put != nil {
			close(put.written)
		}
		if err != nil {
			s.conn.Close()
			return
		}
	}
}

// message is the part of a put that goes inside TLS.
func (put *call) message() [][]byte {
	if put.seal.IsZero() {
		return append([][]byte{put.head}, put.body...)
	}
	return [][]byte{put.head}
}

// writeSealed writes frames that end with a put's head, and then its body.
func (r *remote) writeSealed(s *socket, frames net.Buffers, put *call) error {
	room := r.hub.buffers.Get(sealStep)
	defer r.hub.buffers.Put(room)
	room = room[:cap(room)] // a piece's column is a little longer than a round number
	stream := put.seal.From(0)
	for _, run := range put.body {
		for plain := range slices.Chunk(run, len(room)) {
			stream.XORKeyStream(room, plain)
			if _, err := buffer.Write(s.conn.Socket(), append(frames, room[:len(plain)])); err != nil {
				return err
			}
			frames = nil
		}
	}
	return nil
}

// wrap closes the connection if it fails. The reader then finds that out.
func (s *socket) wrap(message ...[]byte) net.Buffers {
	wrapped, err := s.conn.Wrap(message...)
	if err != nil {
		s.conn.Close()
	}
	return wrapped
}

// sendSmall does not block. It writes the frame itself if it can, since waking the writer costs more than that.
func (s *socket) sendSmall(frame []byte) {
	for _, wrapped := range s.wrap(frame) {
		if !s.writing && len(s.small) == 0 {
			wrapped = wrapped[nonblock.TryWrite(s.conn.Socket(), wrapped):]
		}
		if len(wrapped) > 0 {
			s.small = append(s.small, wrapped)
			s.prompt()
		}
	}
}

func (s *socket) sendPut(put *call) {
	s.puts = append(s.puts, put)
	s.prompt()
}

func (s *socket) prompt() {
	select {
	case s.kick <- struct{}{}:
	default:
	}
}

// withdraw takes a put out of the queue, if it is still there.
func (s *socket) withdraw(put *call) {
	if i := slices.Index(s.puts, put); i >= 0 {
		s.puts = slices.Delete(s.puts, i, i+1)
		delete(s.calls, put.id)
		close(put.written)
	}
}

func (s *socket) close(err error) {
	s.conn.Close()
	close(s.closed)
	for id, c := range s.calls {
		delete(s.calls, id)
		go c.done(nil, err)
	}
	for len(s.puts) > 0 {
		s.withdraw(s.puts[0])
	}
}
