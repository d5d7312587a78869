package datapath_test

import (
	"sync/atomic"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/stripe"
)

func TestALongReadLooksFurtherAheadIntoTheBucket(t *testing.T) {
	t.Parallel()
	o := usual()
	o.memory = 4 << 30
	r := newRig(t, o)
	// Its bytes need not exist, since the bucket never answers.
	blobs := []stripe.Blob{stripe.NewBlob(stripe.NewContentID(), 1<<30, o.shape)}
	var asked atomic.Int64
	r.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
		asked.Add(1)
		return backingtest.Hang
	})
	go r.Reader.Open(t.Context(), blobs, 0, 1<<30, reading.Intent{})
	r.eventually("it has asked for 300 MiB", func() bool {
		return asked.Load()/int64(o.shape.Data)*o.shape.StripeSize() >= 300<<20
	})
	if held := r.Stats().ReadBuffers; held > 320<<20 {
		t.Errorf("it holds %d bytes", held)
	}
}
