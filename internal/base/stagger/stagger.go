// Package stagger lets the parts of a Python client's upload arrive a few at a time, in order.
//
// The problem: a part is answered about 100 ms after its last byte. The AWS CLI and boto3 send ten parts at once under one
// interpreter's lock, so each takes as long to arrive as all ten. They then wait for the bucket together, while the client has
// nothing to send, and so it goes in every round. In order, the first are stored while the last still arrive. Other clients
// send in parallel, often all their parts in one round, and would only lose.
//
// The package guarantees that a part waits only for parts of its own upload, and for a few times longestTurn at most.
// See journal/real-uploads.md.
package stagger

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// One in arrivingShare of an upload's parts under way may arrive at once, and always leastArriving. That is about
	// the share of its time that a part needs for arriving.
	arrivingShare, leastArriving = 5, 2
	// longestTurn is how long a part keeps others waiting. A slower one gains nothing from being alone.
	longestTurn = 40 * time.Millisecond
	// largest is the largest part that could arrive within that. A larger one leaves for the bucket while it arrives.
	largest = 17 << 20
)

// Lines has a line for each upload. The zero value is ready, and it is safe for concurrent use.
type Lines struct {
	mu       sync.Mutex
	byUpload map[string]*line
}

type line struct {
	underWay, arriving int
	waiting            []*Part
}

// Part is a place in a line. A nil Part has none.
type Part struct {
	lines  *Lines
	upload string
	turn   chan struct{}

	// The lock of lines guards these.
	expiry  *time.Timer // nil while it waits
	arrived bool
}

// Enter returns when the body of an UploadPart may be received, or its context has ended. Call Leave when it has been answered.
// Only a client that waits for "100 Continue" can be held back, since another would fill the sockets meanwhile.
func (l *Lines) Enter(r *http.Request, upload string) *Part {
	isPython := strings.Contains(strings.ToLower(r.UserAgent()), "python")
	if !isPython || r.Header.Get("Expect") == "" || r.ContentLength > largest {
		return nil
	}
	p := &Part{lines: l, upload: upload, turn: make(chan struct{})}
	p.update(func(line *line) {
		line.underWay++
		line.waiting = append(line.waiting, p)
	})
	select {
	case <-p.turn:
	case <-r.Context().Done():
	}
	return p
}

// Arrived ends the part's turn. It may be called again.
func (p *Part) Arrived() {
	p.update(func(line *line) { p.endTurn(line) })
}

// Leave forgets the part.
func (p *Part) Leave() {
	p.update(func(line *line) {
		p.endTurn(line)
		line.underWay--
	})
}

func (p *Part) endTurn(line *line) {
	switch {
	case p.arrived:
	case p.expiry == nil:
		line.waiting = slices.DeleteFunc(line.waiting, func(other *Part) bool { return other == p })
	default:
		p.expiry.Stop()
		line.arriving--
	}
	p.arrived = true
}

// update changes the part's line, and then gives as many turns as it has room for.
func (p *Part) update(change func(*line)) {
	if p == nil {
		return
	}
	l := p.lines
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byUpload == nil {
		l.byUpload = map[string]*line{}
	}
	if l.byUpload[p.upload] == nil {
		l.byUpload[p.upload] = new(line)
	}
	line := l.byUpload[p.upload]
	change(line)
	for len(line.waiting) > 0 && line.arriving < max(leastArriving, line.underWay/arrivingShare) {
		next := line.waiting[0]
		line.waiting = line.waiting[1:]
		line.arriving++
		next.expiry = time.AfterFunc(longestTurn, next.Arrived)
		close(next.turn)
	}
	if line.underWay == 0 {
		delete(l.byUpload, p.upload)
	}
}
