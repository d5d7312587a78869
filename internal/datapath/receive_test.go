package datapath_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"

	"mayfly/internal/datapath"
	"mayfly/internal/stripe"
)

func TestAShortWriteThatStallsOnTheDiskSendsTheBucketNothingUntilItHasArrived(t *testing.T) {
	t.Parallel()
	o := usual()
	o.memory, o.slots = 15<<20, 0 // room for one stripe
	r := newRig(t, o)
	r.data = make([]byte, 7_000_000) // three stripes
	r.random.Read(r.data)
	r.blobs = []stripe.Blob{r.NewBlob(stripe.NewContentID(), int64(len(r.data)))}
	var paused atomic.Int64
	first, second, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	body := io.MultiReader(
		bytes.NewReader(r.data[:1_000_000]), pause{&paused, first},
		bytes.NewReader(r.data[1_000_000:6_000_000]), pause{&paused, second}, bytes.NewReader(r.data[6_000_000:]))
	go func() { outcome <- r.Write(t.Context(), r.blobs[0], datapath.Writer{}, body) }()
	r.eventually("it has stalled in its first stripe", func() bool { return paused.Load() == 1 })
	r.must(r.Write(t.Context(), r.NewBlob(stripe.NewContentID(), 2_000_000), datapath.Writer{}, r.random))
	calls := r.bucket.Calls()
	close(first)
	r.eventually("it has stalled in its last stripe", func() bool { return paused.Load() == 2 })
	if r.bucket.Calls() != calls {
		t.Error("a stripe went to the bucket")
	}
	close(second)
	r.must(<-outcome)
	r.must(r.readAll())
	r.settle()
}

func TestALongWriteThatStallsOnTheDiskSoonAfterItsFirstStripeSendsTheBucketNothing(t *testing.T) {
	t.Parallel()
	o := usual()
	o.memory, o.slots = 15<<20, 0 // room for one stripe
	r := newRig(t, o)
	r.data = make([]byte, 50_000_000)
	r.random.Read(r.data)
	r.blobs = []stripe.Blob{r.NewBlob(stripe.NewContentID(), int64(len(r.data)))}
	var paused atomic.Int64
	first, second, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	body := io.MultiReader(
		bytes.NewReader(r.data[:1_000_000]), pause{&paused, first},
		bytes.NewReader(r.data[1_000_000:9_000_000]), pause{&paused, second}, bytes.NewReader(r.data[9_000_000:]))
	go func() { outcome <- r.Write(t.Context(), r.blobs[0], datapath.Writer{}, body) }()
	r.eventually("it has stalled in its first stripe", func() bool { return paused.Load() == 1 })
	r.must(r.Write(t.Context(), r.NewBlob(stripe.NewContentID(), 2_000_000), datapath.Writer{}, r.random))
	calls := r.bucket.Calls()
	close(first)
	r.eventually("it has stalled in its fourth stripe", func() bool { return paused.Load() == 2 })
	if r.bucket.Calls() != calls {
		t.Error("a stripe went to the bucket")
	}
	close(second)
	r.must(<-outcome)
	r.must(r.readAll())
	r.settle()
}
