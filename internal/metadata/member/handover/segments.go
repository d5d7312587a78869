package handover

// Writes wait for the leader to find their segments, which may lie on other servers than the log, or need
// another right. So a leader that can append may still hold them up, and its answered writes do not clear it.

import (
	"context"
	"fmt"
	"time"

	"mayfly/internal/backing"
)

// TrySegmentsWith adds look to every trial. Call it before the first request.
func (w *Watch) TrySegmentsWith(look func(context.Context) error) { w.look = look }

// ObserveSearch notes how a search for segments fares, which does not pass through w.
func (w *Watch) ObserveSearch(ctx context.Context, search func() error) error {
	late := time.AfterFunc(backing.LateAfter, func() { w.suspectSegments(context.WithoutCancel(ctx)) })
	err := w.Observe(ctx, search)
	if failure(err) == nil {
		late.Stop()
	}
	return err
}

// suspectSegments raises a doubt unless a look passes, which costs a busy bucket less than a trial.
func (w *Watch) suspectSegments(ctx context.Context) {
	busy := w.suspecting.Swap(true)
	if busy {
		return
	}
	defer w.suspecting.Store(false)
	ctx, cancel := context.WithTimeout(ctx, ownLimit)
	defer cancel()
	if w.trySegments(ctx) != nil {
		w.blindLooks.Add(1)
	}
}

func (w *Watch) trySegments(ctx context.Context) error {
	if w.look == nil {
		return nil
	}
	if err := failure(w.look(ctx)); err != nil {
		return fmt.Errorf("look for a segment: %w", err)
	}
	w.looks.Add(1)
	return nil
}
