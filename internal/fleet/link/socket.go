package link

import (
	"bufio"
	"net"
	"slices"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/fleet/wire"
)

// socket is a connection that an instance dialled. Its remote's lock guards it.
type socket struct {
	conn     net.Conn
	calls    map[uint32]*call
	lastCall uint32
	// A put is sent only once lastPut has been answered. The kernel would take several at once, and nothing overtakes them there.
	lastPut uint32
	// Small frames overtake puts, which take the instance milliseconds to read.
	small   net.Buffers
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
	done        func([]byte, error)
	// For a put: written is closed once body is no longer being read.
	body    [][]byte
	written chan struct{}
}

// serve makes conn the instance's socket, and reads it until it breaks.
func (r *remote) serve(conn net.Conn) {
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
	in := bufio.NewReaderSize(conn, 512)
	for r.receive(s, in) == nil {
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
func (r *remote) receive(s *socket, in *bufio.Reader) error {
	h, _, err := wire.ReadFrame(in, 0)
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
		n, _ := in.Read(body[:min(len(body), in.Buffered())]) // the rest bypasses the buffer, which is empty now
		if _, err := nonblock.ReadFull(s.conn, body[n:]); err != nil {
			return err
		}
	}

	err = statusError(h.Status)
	r.mu.Lock()
	if h.Generation.Compare(r.generation) < 0 {
		r.hub.fenced.Add(1)
		err = ErrSuperseded
	}
	c = s.calls[h.Call]
	delete(s.calls, h.Call)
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
			s.lastPut = put.id
			s.puts = s.puts[1:]
			frames = append(append(frames, put.head), put.body...)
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
		_, err := buffer.Write(s.conn, frames)
		if put != nil {
			close(put.written)
		}
		if err != nil {
			underlying(s.conn).Close()
			return
		}
	}
}

// sendSmall does not block. It writes the frame itself if it can, since waking the writer costs more than that.
func (s *socket) sendSmall(frame []byte) {
	if !s.writing && len(s.small) == 0 {
		frame = frame[nonblock.TryWrite(s.conn, frame):]
	}
	if len(frame) > 0 {
		s.small = append(s.small, frame)
		s.prompt()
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
	underlying(s.conn).Close()
	close(s.closed)
	for id, c := range s.calls {
		delete(s.calls, id)
		go c.done(nil, err)
	}
	for len(s.puts) > 0 {
		s.withdraw(s.puts[0])
	}
}
