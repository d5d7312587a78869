package linked

// This file does for a GET that is passed on what outlast.go does for a download from the data path.
//
// The GET itself outlasts an overwrite, but only while it is read: S3 closes a connection that is idle for 20 s. So
// if the client falls behind, and the rest is short, that is taken onto the scratch disk. A long rest stays with
// its GET, which is as much as a spare would give it.

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/spool"
)

// takeGap is how often a passed GET is looked at, and so how long one that is read promptly may last without being taken.
const takeGap = 2 * time.Second

// passedBody is the body of a GET, of which some may have been read ahead of the client.
type passedBody struct {
	set  *Set
	stop func()

	mu    sync.Mutex // held while the GET is read
	get   io.ReadCloser
	left  int64           // of get
	taken []io.ReadCloser // the oldest first
	err   error           // that ended get while it was being taken
}

// Secure returns a GET's body of that length, which from now on may be read as slowly as its client likes.
func (b *Bucket) Secure(ctx context.Context, get io.ReadCloser, length int64) io.ReadCloser {
	p := &passedBody{set: b.set, get: get, left: length}
	p.stop = sleep.Every(ctx, takeGap, func() bool {
		if p.mu.TryLock() { // or else the client is waiting for the bucket
			defer p.mu.Unlock()
			p.take()
		}
		return true
	})
	return p
}

// take reads ahead for takeTime at most, since the client may come back meanwhile.
func (p *passedBody) take() {
	length, disk := p.left, p.set.config.Spool
	if p.err != nil || length == 0 || length > MaxTaken || !disk.HasRoom() || !p.set.taken.TryAcquire(length) {
		return
	}
	kept := disk.NewBuffer()
	kept.JobSize = length
	block := make([]byte, spool.BlockSize)
	var refused []byte // by the disk
	for deadline := time.Now().Add(takeTime); p.left > 0 && p.err == nil && len(refused) == 0 && time.Now().Before(deadline); {
		var n int
		n, p.err = p.get.Read(block)
		p.left -= int64(n)
		written, _ := kept.Write(block[:n]) // after a failure, the download goes on from its GET
		refused = block[written:n]
	}
	size := length - p.left
	p.set.taken.Release(p.left)
	inMemory := io.NopCloser(bytes.NewReader(slices.Concat(kept.Split(), refused)))
	p.taken = append(p.taken, takenStream{Buffer: kept, release: sync.OnceFunc(func() { p.set.taken.Release(size) })}, inMemory)
}

func (p *passedBody) Read(into []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.taken) > 0 {
		if n, err := p.taken[0].Read(into); err != io.EOF {
			return n, err
		}
		p.taken[0].Close()
		p.taken = p.taken[1:]
	}
	if p.err != nil {
		return 0, p.err
	}
	n, err := p.get.Read(into)
	p.left -= int64(n)
	return n, err
}

func (p *passedBody) Close() error {
	p.stop()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, kept := range p.taken {
		kept.Close()
	}
	p.taken, p.err = nil, io.ErrClosedPipe
	return p.get.Close()
}
