package linked

// This file lets a change hold its key from before it reads its source, for as long as the key's other changes can wait.
// See journal/bugs/large-linked-copy-is-starved.md.

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
)

const (
	// longestTurn counts from joining the line, so that no change behind has waited longer, however many such are ahead. They wait for 15 s.
	longestTurn = 12 * time.Second
	// turnSlack is how far a body may fall behind the pace that would just finish it in longestTurn.
	turnSlack = 2 * time.Second
)

// turn is a Hold that is given up if its change is too slow. Only its first Release counts, which may leave a name in doubt.
type turn struct {
	Hold
	released sync.Once
	read     atomic.Int64 // of the body

	mu     sync.Mutex
	over   bool
	change *change // nil until it begins
	began  time.Time
	stop   context.CancelCauseFunc
}

// InTurn waits for a change's turn before its body is made, so that no other change through Mayfly can come between a read
// of the key and the change. do must pass the client that it is given to Change, which fails with object.ErrBusy if it is too slow.
func (b *Bucket) InTurn(ctx context.Context, r Request, client Client, do func(Client) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go b.endInOutage(ctx, stop)
	deadline := time.Now().Add(longestTurn)
	hold, err := b.takeTurn(ctx, b.Names(r), "", client, func(ctx context.Context, h Hold) error { return h.Await(ctx) })
	if err != nil {
		return err
	}
	t := &turn{Hold: hold}
	defer t.Release(nil)
	go func() {
		for sleep.For(ctx, probeGap) {
			t.endIfSlow(deadline)
		}
	}()
	client.turn = t
	return do(client)
}

// begin comes before a change reads or sends anything. stop must end all its requests.
func (t *turn) begin(c *change, stop context.CancelCauseFunc) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over {
		return errSlow
	}
	t.change, t.began, t.stop = c, time.Now(), stop
	c.body.Reader = io.TeeReader(c.body.Reader, t)
	return nil
}

func (t *turn) Write(p []byte) (int, error) {
	t.read.Add(int64(len(p)))
	return len(p), nil
}

// endIfSlow frees the key itself, since the change may be waiting for its source. One that the bucket may have whole is left to finish.
func (t *turn) endIfSlow(deadline time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.change != nil {
		done := float64(t.read.Load()+1) / float64(t.change.body.Size+1)
		deadline = t.began.Add(min(deadline.Sub(t.began), turnSlack+time.Duration(done*float64(longestTurn))))
	}
	if time.Now().Before(deadline) || t.delivered() {
		return
	}
	t.over = true
	if t.change != nil {
		t.stop(errSlow)
	}
	if !t.delivered() { // see admitWrite
		t.Release(nil)
	}
}

func (t *turn) delivered() bool {
	if t.change == nil {
		return false
	}
	x := t.change.latest.Load()
	return x != nil && x.delivered.Load()
}

func (t *turn) Release(inDoubt []string) { t.released.Do(func() { t.Hold.Release(inDoubt) }) }
