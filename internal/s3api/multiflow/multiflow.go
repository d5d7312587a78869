// Package multiflow sends one body over several connections, because a network may
// hold each connection to a fraction of the link.
//
// The body is still read once, in order, by the request that began it. That request
// is flow 0. It announces a transfer, the receiver makes one more request for each
// other flow, and those lend their connections to the transfer until it ends. Frames
// of the body go to the flows in turn:
//
//	flow 0: frame 0   frame 4 ...
//	flow 1: frame 1   frame 5 ...
//	flow 2: frame 2   frame 6 ...
//	flow 3: frame 3   frame 7 ...
//
// So each flow's length is known in advance, and its bytes need no framing. Nothing
// is copied or kept. If one flow fails, all do, and the receiver resumes with its ticket.
package multiflow

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/buffer"
)

// joinLimit is how long a transfer waits for its other flows.
const joinLimit = 5 * time.Second

var (
	errNotJoined = errors.New("a flow of the transfer was never asked for")
	errTaken     = errors.New("that flow of the transfer has been asked for already")
	errCutShort  = errors.New("the transfer ended early")
)

// Registry holds one gateway's transfers. The zero value is ready for use.
type Registry struct {
	mu        sync.Mutex
	transfers map[string]*Transfer
}

// Transfer is one body on its way.
type Transfer struct {
	ID     string // cannot be guessed
	Holder string // the access key that may join
	Length int64

	registry *Registry
	ended    chan struct{}
	flows    [protocol.Flows]flow
	dealt    int64
}

type flow struct {
	claim  sync.Once
	joined chan struct{} // closed once to is set
	to     io.Writer
	sent   int64
}

// Begin announces a transfer. The caller must End it.
func (r *Registry) Begin(holder string, length int64) *Transfer {
	t := &Transfer{ID: rand.Text(), Holder: holder, Length: length, registry: r, ended: make(chan struct{})}
	for i := range t.flows {
		t.flows[i].joined = make(chan struct{})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.transfers == nil {
		r.transfers = map[string]*Transfer{}
	}
	r.transfers[t.ID] = t
	return t
}

// Find returns a transfer that has not ended, or nil.
func (r *Registry) Find(id string) *Transfer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.transfers[id]
}

// End gives the other flows' connections back to their requests.
func (t *Transfer) End() {
	t.registry.mu.Lock()
	defer t.registry.mu.Unlock()
	delete(t.registry.transfers, t.ID)
	close(t.ended)
}

// Join lends w to the transfer as one of its flows, and returns once the transfer has ended.
func (t *Transfer) Join(number int, w io.Writer) (int64, error) {
	f := &t.flows[number]
	if !f.attach(w) {
		return 0, errTaken
	}
	<-t.ended
	if f.sent < protocol.Share(t.Length, number) {
		return f.sent, errCutShort
	}
	return f.sent, nil
}

func (f *flow) attach(w io.Writer) (attached bool) {
	f.claim.Do(func() {
		f.to, attached = w, true
		close(f.joined)
	})
	return attached
}

// Send deals body over the flows, with w as flow 0, and returns how much went to w.
// If it is a flow that fails, and not the body, it calls flowFailed first.
func (t *Transfer) Send(body io.WriterTo, w io.Writer, flowFailed func()) (int64, error) {
	t.flows[0].attach(w)
	_, err := body.WriteTo(dealer{t, flowFailed})
	return t.flows[0].sent, err
}

// Sent is the bytes that have gone to all flows. Only the caller of Send may ask.
func (t *Transfer) Sent() int64 { return t.dealt }

type dealer struct {
	*Transfer
	failed func()
}

func (d dealer) Write(p []byte) (int, error) {
	n, err := d.WriteBuffers(&net.Buffers{p})
	return int(n), err
}

// WriteBuffers writes to all flows at once, so that their encryption and their waits overlap.
func (d dealer) WriteBuffers(buffers *net.Buffers) (int64, error) {
	shares, size := deal(*buffers, d.dealt, d.Length)
	var writing sync.WaitGroup
	var errs [protocol.Flows]error
	for i, share := range shares {
		if len(share) > 0 {
			writing.Go(func() { errs[i] = d.flows[i].write(share) })
		}
	}
	writing.Wait()
	if err := errors.Join(errs[:]...); err != nil {
		d.failed()
		return 0, err
	}
	d.dealt += size
	return size, nil
}

func (f *flow) write(buffers net.Buffers) error {
	select {
	case <-f.joined:
	case <-time.After(joinLimit):
		return errNotJoined
	}
	n, err := buffer.Write(f.to, buffers)
	f.sent += n
	return err
}

// deal sorts buffers, which begin at an offset of the body, by the flow that carries them.
func deal(buffers net.Buffers, offset, length int64) (shares [protocol.Flows]net.Buffers, size int64) {
	for _, b := range buffers {
		for len(b) > 0 {
			flow, run := protocol.Locate(offset+size, length, protocol.Flows)
			n := min(run, int64(len(b)))
			shares[flow] = append(shares[flow], b[:n])
			b = b[n:]
			size += n
		}
	}
	return shares, size
}
