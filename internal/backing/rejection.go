package backing

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
)

const (
	// lastingRejections in a row show that a node lacks a right. Fewer may be a proxy's, or come while a new right spreads.
	lastingRejections = 5
	rejectionPause    = 500 * time.Millisecond
)

// OutlastRejection is for a step whose ErrRejected ends the node. It repeats the step a few times first, and returns nil
// if ctx ends meanwhile.
func OutlastRejection(ctx context.Context, step func() error) error {
	for rejections := 1; ; rejections++ {
		if err := step(); !errors.Is(err, ErrRejected) || rejections == lastingRejections {
			return err
		}
		if !sleep.For(ctx, rejectionPause) {
			return nil
		}
	}
}
