package backing

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// ErrUnconditional means that a bucket lets Create overwrite a key. The commit
// log would silently lose acknowledged writes there.
var ErrUnconditional = errors.New("the backing bucket does not honour conditional writes (If-None-Match)")

// vettingWait is how long a write waits for Vet, so that an outage still gets its refusal within 10 s.
const vettingWait = 3 * time.Second

// Vetted is a bucket that takes no write or delete until it has passed three tests: it refuses to overwrite a key in
// Create, it refuses a body that does not match its checksum, and it stores an object in one step (onestep.go). Reads
// go ahead, so a node that starts during an outage can read.
type Vetted struct {
	Bucket
	servers []*S3
	passed  chan struct{}
}

// WithVetting holds back every write and delete until Vet has succeeded.
// bare is b without its wrappers, as Flags.Open returned it.
func WithVetting(b, bare Bucket) *Vetted { return &Vetted{b, servers(bare), make(chan struct{})} }

// Vet is Examine, and then Pass.
func (v *Vetted) Vet(ctx context.Context, logger *slog.Logger) error {
	err := v.Examine(ctx, logger)
	if err == nil && ctx.Err() == nil {
		v.Pass()
	}
	return err
}

// Pass lets writes and deletes through. It may be called once.
func (v *Vetted) Pass() { close(v.passed) }

// Examine tries until the bucket gives a verdict or ctx ends. It fails if the bucket is unfit, or keeps rejecting
// this node.
func (v *Vetted) Examine(ctx context.Context, logger *slog.Logger) error {
	for {
		switch err := v.verify(ctx); {
		case err == nil:
			return nil
		case errors.Is(err, ErrUnconditional), errors.Is(err, ErrUnchecked), errors.Is(err, ErrAttributesApart), errors.Is(err, ErrRejected):
			return err
		case ctx.Err() == nil:
			logger.Warn("waiting for the backing bucket", "error", err)
		}
		if !sleep.For(ctx, time.Second) {
			return nil
		}
	}
}

func (v *Vetted) verify(ctx context.Context) error {
	var checks errgroup.Group
	start := func(check func(context.Context) error) {
		checks.Go(func() error { return OutlastRejection(ctx, func() error { return check(ctx) }) })
	}
	for place, server := range v.servers {
		if place > 0 { // these hold only segments, but a rebuild's plug must not replace one
			start(func(ctx context.Context) error { return verifyCreate(ctx, server) })
		}
		start(server.verifyChecksums)
		start(server.verifyOneStep)
	}
	err := OutlastRejection(ctx, func() error { return verifyCreate(ctx, v.Bucket) })
	return cmp.Or(err, checks.Wait())
}

// Passed reports whether Vet has succeeded.
func (v *Vetted) Passed() bool {
	select {
	case <-v.passed:
		return true
	default:
		return false
	}
}

func (v *Vetted) await(ctx context.Context) error {
	if v.Passed() {
		return nil
	}
	select {
	case <-v.passed:
		return nil
	case <-time.After(vettingWait):
		return ErrUnreachable
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Put implements Bucket.
func (v *Vetted) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	if err := v.await(ctx); err != nil {
		return err
	}
	return v.Bucket.Put(ctx, key, required, body...)
}

// Create implements Bucket.
func (v *Vetted) Create(ctx context.Context, key string, body ...[]byte) error {
	if err := v.await(ctx); err != nil {
		return err
	}
	return v.Bucket.Create(ctx, key, body...)
}

// Delete implements Bucket.
func (v *Vetted) Delete(ctx context.Context, keys ...string) error {
	if err := v.await(ctx); err != nil {
		return err
	}
	return v.Bucket.Delete(ctx, keys...)
}

// verifyCreate checks, on a scratch key, that Create refuses to overwrite.
// Some S3 look-alikes accept the condition and ignore it.
func verifyCreate(ctx context.Context, b Bucket) error {
	key := "probe/" + rand.Text()
	if err := b.Create(ctx, key, []byte("first")); err != nil {
		return err
	}
	defer b.Delete(ctx, key) // at worst five bytes stay behind
	switch err := b.Create(ctx, key, []byte("second")); {
	case err == nil:
		return ErrUnconditional
	case !errors.Is(err, ErrExists):
		return err
	}
	kept, err := b.Get(ctx, key)
	if err == nil && string(kept) != "first" {
		return fmt.Errorf("%w: a refused write took effect", ErrUnconditional)
	}
	return err
}
