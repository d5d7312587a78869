package store

import (
	"context"
	"errors"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Intent is what is known of the client of a read. The zero value is an ordinary client.
type Intent = reading.Intent

// Writer is what is known of a blob's writer.
type Writer = writing.Options

// IntentOf describes a client that asks for length bytes of an object. skim says that it
// will probably hang up early.
func IntentOf(objectSize, length int64, skim bool) Intent {
	return reading.IntentOf(objectSize, length, skim)
}

// MemoryTier is the real Tier.
type MemoryTier struct {
	*writing.Writer
	*reading.Reader
	Witnesses witness.Gateway
}

// Confirm implements Tier.
func (m MemoryTier) Confirm(ctx context.Context, blob stripe.Blob, witnessed bool) error {
	err := m.Witnesses.ConfirmSegments(ctx, blob, witnessed)
	if errors.Is(err, backing.ErrThrottled) {
		return fmt.Errorf("%w: %w", object.ErrBusy, err)
	}
	if err != nil {
		return fmt.Errorf("%w: the segments were not confirmed: %w", object.ErrUnavailable, err)
	}
	return nil
}

// Open implements Tier.
func (m MemoryTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent Intent) (Stream, error) {
	stream, err := m.Reader.Open(ctx, blobs, offset, length, intent)
	if err != nil {
		return nil, err
	}
	return stream, nil
}
