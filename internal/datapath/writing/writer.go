// Package writing takes the body of a PUT or a part from its client to the bucket.
//
// It guarantees that Write returns nil only when every byte is durable in the bucket. A body is taken a stripe at a time:
// package admission gives it memory, receive.go deals its cells into columns, like cards, and write.go uploads its segments.
// The start of each segment may leave before the stripe has arrived (early.go).
// The durable stripe is then handed to Config.Keep, and the write waits for no instance.
package writing

import (
	"context"
	"errors"
	"sync/atomic"

	"mayfly/internal/backing"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/stripe"
)

// ErrNothingSent is a part of a write's error if none of its bytes can be in the bucket.
var ErrNothingSent = errors.New("nothing was sent to the bucket")

// Directory is the part of fleet.Directory that a write uses.
type Directory interface {
	Home(id stripe.ID) (address string, here bool)
	Forget(blobs []stripe.Blob)
}

// Config is what a Writer needs.
type Config struct {
	Bucket    backing.Bucket // with retries
	Early     Early
	Directory Directory
	Gate      *admission.Gate
	Shapes    Shapes
	Key       stripe.Key
	// MakeRoom has the cache give way to a stripe that the gate has just given memory.
	MakeRoom func()
	// Keep takes over the buffers of a stripe that has become durable. It must not block.
	Keep func(ctx context.Context, s stripe.Stripe, data stripe.Grid)
}

// Writer is the writing side of one gateway.
type Writer struct {
	cfg     Config
	shared  *limits.Shared
	refused atomic.Int64
}

// New returns a writer.
func New(shared *limits.Shared, cfg Config) *Writer { return &Writer{cfg: cfg, shared: shared} }

// Refused is how many writes have been answered SlowDown.
func (wr *Writer) Refused() int64 { return wr.refused.Load() }

// Forget says that these blobs have left the catalog, or will never enter it.
func (wr *Writer) Forget(blobs []stripe.Blob) { wr.cfg.Directory.Forget(blobs) }
