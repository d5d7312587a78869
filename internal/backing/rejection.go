package backing

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// lastingRejections in a row show that a node lacks a right. Fewer may be a proxy's, or come while a new right spreads.
	lastingRejections = 5
	// A step has several requests, of which any may be rejected, so it gets more tries than one request.
	rejectedSteps  = 2 * lastingRejections
	rejectionPause = 250 * time.Millisecond
)

// OutlastRejection is for a step whose ErrRejected ends the node. It repeats the step a few times first, and returns nil
// if ctx ends meanwhile.
func OutlastRejection(ctx context.Context, step func() error) error {
	for rejections := 1; ; rejections++ {
		if err := step(); !errors.Is(err, ErrRejected) || rejections == rejectedSteps {
			return err
		}
		if !sleep.For(ctx, rejectionPause) {
			return nil
		}
	}
}

// WithRejectionsRepeated believes that the bucket rejects a request only once it has done so several times in a row, within
// a third of a second. It is for work that needs thousands of answers, and would never end if one stray 403 or 404 could stop it.
// A rejected request has not been performed, so even a Create may be repeated.
func WithRejectionsRepeated(b Bucket) Bucket {
	return Around(b, func(ctx context.Context, request func() error) error {
		pauses := newPauses()
		for rejections := 1; ; rejections++ {
			if err := request(); !mayBeStray(err) || rejections == lastingRejections || !sleep.For(ctx, pauses.NextBackOff()) {
				return err
			}
		}
	})
}

// mayBeStray is false for the rejections that say something about the object, which only the bucket itself can give.
func mayBeStray(err error) bool {
	aboutObject := errors.Is(err, ErrPlugged) || errors.Is(err, ErrPastEnd) || errors.Is(err, ErrNotEncrypted) || errors.Is(err, object.ErrKeyRefused)
	return errors.Is(err, ErrRejected) && !aboutObject
}
