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
