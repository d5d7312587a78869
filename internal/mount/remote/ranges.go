package remote

// A range that has been asked for, and is not read to its end, keeps one of the agent's connections. A merge of a thousand
// files would take them all, from every task of the machine. So ranges that lie idle are broken off when there are many.

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"mayfly/internal/mount/ahead"
)

const (
	fewRanges = 128
	idleAfter = time.Second
)

// errBrokenOff may pass, so the read is repeated with a new range.
var errBrokenOff = errors.New("the range lay idle")

// openRanges are those of one mount that come over a connection.
type openRanges struct {
	mu       sync.Mutex
	lastRead map[*openRange]time.Time // the zero time during a read
}

func newOpenRanges() *openRanges { return &openRanges{lastRead: map[*openRange]time.Time{}} }

type openRange struct {
	io.ReadCloser
	among *openRanges
}

// counting returns a source whose ranges may be broken off.
func (o *openRanges) counting(source ahead.Source) ahead.Source {
	return func(ctx context.Context, from, to int64) (io.ReadCloser, error) {
		o.breakOffIdle()
		body, err := source(ctx, from, to)
		if err != nil {
			return nil, err
		}
		r := &openRange{body, o}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.lastRead[r] = time.Now()
		return r, nil
	}
}

func (o *openRanges) breakOffIdle() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for r, at := range o.lastRead {
		if len(o.lastRead) <= fewRanges {
			return
		}
		if !at.IsZero() && time.Since(at) >= idleAfter {
			delete(o.lastRead, r)
			r.ReadCloser.Close()
		}
	}
}

// note reports whether the range is still open.
func (r *openRange) note(at time.Time) (open bool) {
	r.among.mu.Lock()
	defer r.among.mu.Unlock()
	if _, open = r.among.lastRead[r]; open {
		r.among.lastRead[r] = at
	}
	return open
}

func (r *openRange) Read(p []byte) (int, error) {
	if !r.note(time.Time{}) {
		return 0, errBrokenOff
	}
	defer func() { r.note(time.Now()) }()
	return r.ReadCloser.Read(p)
}

func (r *openRange) Close() error {
	r.among.mu.Lock()
	delete(r.among.lastRead, r)
	r.among.mu.Unlock()
	return r.ReadCloser.Close()
}
