package relay

// This file makes the agent that has written a block its first source.
//
// The agent keeps a part's bytes anyway, in case it has to repeat the write, and adds an Offer to the request.
// The gateway that receives the part is its home. It hashes the very bytes that it stores, and once the write has
// taken effect, it refers the block's readers to the writer as to any other agent.

import (
	"io"
	"time"
)

// Written hashes a block on its way from its writer to the bucket.
type Written struct {
	home *Home
	tee  *Tee
}

// Receive returns the reader from which a block of that length must be stored.
func (h *Home) Receive(body io.Reader, length int64) (io.Reader, Written) {
	tee := (&Hashes{length: length, cores: h.cores, changed: make(chan struct{})}).takeOver()
	return io.TeeReader(body, tee), Written{h, tee}
}

// Write hashes bytes that go to no agent.
func (t *Tee) Write(p []byte) (int, error) {
	t.publish([][]byte{p})
	return len(p), nil
}

// Stored makes the writer a source of the block that its bytes have become.
func (w Written) Stored(r Request) {
	h := w.home
	finished, _ := w.tee.hashes.state()
	h.mu.Lock()
	defer h.mu.Unlock()
	if finished.IsZero() || h.records[r.Block] != nil || len(h.records) >= mostRecords {
		return
	}
	rec := &record{hashes: w.tee.hashes, sources: []*source{{Source: r.source(), joined: time.Now(), room: 1, writer: true}}}
	rec.sources[0].root = rec.sources[0]
	h.records[r.Block] = rec
	time.AfterFunc(WrittenLife-100*time.Millisecond, func() { h.forget(r.Block, rec) })
}

// WrittenLife is how long a writer keeps a block, if its table has room.
const WrittenLife = 1800 * time.Millisecond
