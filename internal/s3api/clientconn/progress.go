package clientconn

import (
	"net"
	"sync"
	"time"
)

// minProgress is what a sender must deliver within the stall limit, so
// that a trickle cannot hold an upload's buffers for days.
const minProgress = 4 << 10

// progress sets a socket's read deadline while a body is awaited. It counts bytes as they come off the socket, because
// one read of a body returns only after a whole HTTP chunk or TLS record, which a slow sender may take minutes over.
type progress struct {
	socket net.Conn

	mu       sync.Mutex
	limit    time.Duration // 0 while no body is awaited
	since    time.Time     // when that wait began, or the client last made progress in it
	waited   time.Duration // in earlier waits, since the last progress
	received int           // since the last progress
}

// reset is for a new request.
func (p *progress) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waited = 0
	p.received = 0
}

func (p *progress) beginWait(limit time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit = limit
	p.setDeadline()
}

// endWait removes the deadline after the body's end, or it would hit net/http's watch for a hang-up.
func (p *progress) endWait(bodyEnded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit = 0
	p.waited += time.Since(p.since)
	if bodyEnded {
		_ = p.socket.SetReadDeadline(time.Time{}) // a dead connection fails the next read
	}
}

func (p *progress) add(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.limit == 0 {
		return
	}
	if p.received += bytes; p.received >= minProgress {
		p.received = 0
		p.waited = 0
		p.setDeadline()
	}
}

func (p *progress) setDeadline() {
	p.since = time.Now()
	_ = p.socket.SetReadDeadline(p.since.Add(p.limit - p.waited)) // a dead connection fails the read
}
