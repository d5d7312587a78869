package backing

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A refusal leaves this share of the pace. Those that follow within slowDownEvery are of requests that were already under way.
	slowDownTo    = 0.8
	slowDownEvery = 250 * time.Millisecond
	// slowedFor is long, since each return to the full pace may cost clients a second or two of refusals.
	slowedFor = 5 * time.Minute
)

// Pace keeps work that no client waits for, such as a backup or the collection of garbage, out of the clients' way.
// Only a refusal tells a bucket's rate limit. So the work runs at its full pace until there is one, and then slows down
// until they end, or to a modest pace that leaves clients most of a new bucket's limit. See journal/upkeep-rates.md.
type Pace struct {
	full, modest rate.Limit
	limiter      *rate.Limiter

	mu     sync.Mutex
	slowed time.Time
}

// NewPace takes rates in keys a second, and the most keys for which anybody will wait at once.
func NewPace(full, modest rate.Limit, batch int) *Pace {
	return &Pace{full: full, modest: modest, limiter: rate.NewLimiter(full, batch)}
}

// NoteThrottled says that the bucket has just refused somebody for its rate limit.
func (p *Pace) NoteThrottled() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.slowed) >= slowDownEvery {
		p.slowed = time.Now()
		p.limiter.SetLimit(max(p.modest, p.limiter.Limit()*slowDownTo))
	}
}

// Wait returns when requests for so many keys may be sent.
func (p *Pace) Wait(ctx context.Context, keys int) error {
	p.mu.Lock()
	if time.Since(p.slowed) >= slowedFor {
		p.limiter.SetLimit(p.full)
	}
	p.mu.Unlock()
	return p.limiter.WaitN(ctx, keys)
}

// Send makes one try of a request, in its time.
func (p *Pace) Send(ctx context.Context, try func() error) error {
	if err := p.Wait(ctx, 1); err != nil {
		return err
	}
	err := try()
	if errors.Is(err, ErrThrottled) {
		p.NoteThrottled()
	}
	return err
}

// Around returns a bucket whose Gets keep this pace.
func (p *Pace) Around(b Bucket) Bucket { return atPace{b, p} }

type atPace struct {
	Bucket
	pace *Pace
}

func (b atPace) Get(ctx context.Context, key string) (data []byte, err error) {
	err = b.pace.Send(ctx, func() error {
		data, err = b.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}
