package backing

import (
	"context"
	"errors"
	"sync"
	"time"

	"mayfly/internal/object"
)

const (
	firstUplinkBytes = 16 << 20
	// briskUpload is about a third of the time after which a silent upload is given up, so twice as many still end in time.
	briskUpload = 9 * time.Second
)

// Uplink bounds the bytes that a backup or an export uploads at once. Too many share a narrow link so
// that none ends in time. So it begins small, widens with each success, and loses the room of each upload that stalls.
type Uplink struct {
	turn, ended chan struct{} // one waiter has the turn, and hears of each end

	mu            sync.Mutex
	limit, flying int
}

// NewUplink returns one that knows nothing of its link yet.
func NewUplink() *Uplink {
	return &Uplink{turn: make(chan struct{}, 1), ended: make(chan struct{}, 1), limit: firstUplinkBytes}
}

// Upload makes one try of an upload, once there is room for it or it is alone.
func (w *Uplink) Upload(ctx context.Context, size int, try func() error) error {
	if err := w.enter(ctx, size); err != nil {
		return err
	}
	began := time.Now()
	err := try()
	w.leave(size, time.Since(began), err)
	return err
}

func (w *Uplink) enter(ctx context.Context, size int) error {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !w.take(size) {
		select {
		case <-w.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *Uplink) take(size int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	fits := w.flying == 0 || w.flying+size <= w.limit
	if fits {
		w.flying += size
	}
	return fits
}

func (w *Uplink) leave(size int, took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case errors.Is(err, ErrStalled), errors.Is(err, ErrUnreachable):
		w.limit = max(0, min(w.limit, w.flying)-size)
	case err != nil, 2*w.flying < w.limit: // which shows nothing of a higher limit
	case took < briskUpload:
		w.limit += size
	case took < 2*briskUpload: // each connection may have a limit of its own, so more are still worth a try
		w.limit += size / 8
	}
	w.flying -= size
	select {
	case w.ended <- struct{}{}:
	default:
	}
}

// Around returns a bucket whose Puts take their turns here.
func (w *Uplink) Around(b Bucket) Bucket { return viaUplink{b, w} }

type viaUplink struct {
	Bucket
	uplink *Uplink
}

func (b viaUplink) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return b.uplink.Upload(ctx, int(totalSize(body)), func() error { return b.Bucket.Put(ctx, key, required, body...) })
}
