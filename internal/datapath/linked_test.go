package datapath_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"mayfly/internal/datapath/limits"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// headersOnly is a linked bucket whose bodies stall until they are given up.
type headersOnly struct{ requests atomic.Int64 }

func (h *headersOnly) ReadStripe(context.Context, stripe.Stripe, int, int) (io.ReadCloser, error) {
	h.requests.Add(1)
	time.Sleep(3 * time.Second)
	return io.NopCloser(iotest.ErrReader(object.ErrUnavailable)), nil
}

func (*headersOnly) BucketOf(stripe.ContentID) string { return "refs" }

func TestALinkedReadIsRefusedSoonIfOnlyHeadersCome(t *testing.T) {
	t.Parallel()
	bucket := new(headersOnly)
	o := usual()
	o.linked = bucket
	r := newRig(t, o)
	r.blobs = []stripe.Blob{stripe.LinkedBlob(stripe.NewContentID(), 1000, o.shape)}
	r.data = make([]byte, 1000)
	if err := r.readAll(); !errors.Is(err, limits.ErrUnavailable) || bucket.requests.Load() > 3 {
		t.Errorf("got %v after %d requests of 3 s each", err, bucket.requests.Load())
	}
}

// Package linked reads a stream before the client is answered, so a stream's errors decide between 503 and 500.
func TestAStreamThatLosesTheBucketFailsAsUnavailable(t *testing.T) {
	t.Parallel()
	o := usual()
	o.linked = new(headersOnly)
	r := newRig(t, o)
	r.blobs = []stripe.Blob{stripe.LinkedBlob(stripe.NewContentID(), 1000, o.shape)}
	r.data = make([]byte, 1000)
	if err := r.readAll(); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

// replacedAmidFailures is a linked bucket that has replaced its object. Only the GETs of its start say so, and the others fail later.
type replacedAmidFailures struct{}

func (replacedAmidFailures) ReadStripe(_ context.Context, _ stripe.Stripe, from, _ int) (io.ReadCloser, error) {
	if from == 0 {
		return nil, object.ErrChanged
	}
	time.Sleep(50 * time.Millisecond)
	return nil, object.ErrUnavailable // as when the fetch has ended, and cancelled them
}

func (replacedAmidFailures) BucketOf(stripe.ContentID) string { return "refs" }

// Only that error has a download turn to the bucket's new version, if it has not begun.
func TestALaterFailureDoesNotHideThatALinkedObjectWasReplaced(t *testing.T) {
	t.Parallel()
	o := usual()
	o.linked = replacedAmidFailures{}
	r := newRig(t, o)
	r.data = make([]byte, o.shape.StripeSize())
	r.blobs = []stripe.Blob{stripe.LinkedBlob(stripe.NewContentID(), int64(len(r.data)), o.shape)}
	if err := r.readAll(); !errors.Is(err, object.ErrChanged) {
		t.Errorf("got %v", err)
	}
}
