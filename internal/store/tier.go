package store

import (
	"context"
	"errors"
	"fmt"
	"io"

	"mayfly/internal/backing"
	"mayfly/internal/datapath"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Intent is what is known of the client of a read. The zero value is an ordinary client.
type Intent = datapath.Intent

// IntentOf describes a client that asks for length bytes of an object. skim says that it
// will probably hang up early.
func IntentOf(objectSize, length int64, skim bool) Intent {
	return Intent{Skim: skim, Slack: datapath.SlackOf(objectSize, length)}
}

// MemoryTier is the real Tier. It gives the tier's errors the store's meanings.
type MemoryTier struct {
	*datapath.Tier
	// Confirm has the last word on whether a blob's segments are in the right bucket.
	Confirm func(ctx context.Context, blob stripe.Blob) error
}

// Write implements Tier.
func (m MemoryTier) Write(ctx context.Context, blob stripe.Blob, client string, body io.Reader) error {
	if err := m.Tier.Write(ctx, blob, client, body); err != nil {
		return translate(err)
	}
	return m.confirm(ctx, blob)
}

func (m MemoryTier) confirm(ctx context.Context, blob stripe.Blob) error {
	err := m.Confirm(ctx, blob)
	if errors.Is(err, backing.ErrThrottled) {
		return fmt.Errorf("%w: %w", object.ErrBusy, err)
	}
	if err != nil {
		return fmt.Errorf("%w: the segments were not confirmed: %w", object.ErrUnavailable, err)
	}
	return nil
}

// Durable implements Tier.
func (m MemoryTier) Durable(ctx context.Context, blob stripe.Blob) (bool, error) {
	durable, err := m.Tier.Durable(ctx, blob)
	if !durable {
		return false, translate(err)
	}
	err = m.confirm(ctx, blob) // its writer may have been refused for that very reason
	return err == nil, err
}

// Open implements Tier.
func (m MemoryTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent Intent) (Stream, error) {
	stream, err := m.Tier.Open(ctx, blobs, offset, length, intent)
	if err != nil {
		return nil, translate(err)
	}
	return stream, nil
}

func translate(err error) error {
	switch {
	case errors.Is(err, datapath.ErrBusy):
		return fmt.Errorf("%w: %w", object.ErrBusy, err)
	case errors.Is(err, datapath.ErrUnavailable):
		return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
	}
	return err
}
