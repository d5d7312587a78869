package datapath_test

import (
	"sync"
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
	var asked sync.Map // the stripes
	var stripes atomic.Int64
	r.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		id, _ := stripe.ParseSegmentKey(call.Key)
		if _, known := asked.LoadOrStore(id, true); !known {
			stripes.Add(1)
		}
		return backingtest.Hang
	})
	go r.Reader.Open(t.Context(), blobs, 0, 1<<30, reading.Intent{})
	r.eventually("it has asked for 300 MiB", func() bool {
		return stripes.Load()*o.shape.StripeSize() >= 300<<20
	})
	if held := r.Stats().ReadBuffers; held > 320<<20 {
		t.Errorf("it holds %d bytes", held)
	}
}
