package datapath_test

import (
	"bytes"
	"strconv"
	"sync/atomic"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath"
	"mayfly/internal/stripe"
)

const (
	rangeSize = 1 << 20
	// laterRange is the one that the first range vouches for.
	laterRange = 10 * rangeSize
)

// newColdRig has an object of twelve ranges that memory lacks, and will not take back.
func newColdRig(t *testing.T) *rig {
	r := newRig(t, usual(), 12*rangeSize)
	r.loseMemory()
	return r
}

func (r *rig) loseMemory() {
	r.directory.mu.Lock()
	defer r.directory.mu.Unlock()
	for id := range r.directory.placed {
		r.directory.refilling[id] = true
	}
	clear(r.directory.placed)
}

// readAheadOfFirstRange starts a new client's download, and returns once the later range is in hand.
func (r *rig) readAheadOfFirstRange() {
	before := r.Stats()
	r.ReadAhead(strconv.FormatUint(r.random.Uint64(), 10), r.blobs, 0, rangeSize)
	r.eventually("the later range is fetched", func() bool {
		s := r.Stats()
		early := s.EarlyBytes - before.EarlyBytes
		return early >= rangeSize && s.BucketBytes-before.BucketBytes >= early
	})
}

func TestALaterRangeFindsWhatWasReadAhead(t *testing.T) {
	t.Parallel()
	r := newColdRig(t)
	// On a crowded machine the pieces may expire first, which is no fault.
	r.eventually("the range needs no bucket, and ends the holds", func() bool {
		unused := r.Stats().UnusedEarlyBytes
		r.bucket.SetHook(nil)
		r.readAheadOfFirstRange()
		r.breakBucket()
		err := r.read(laterRange, rangeSize)
		r.settle()
		return err == nil && r.Stats().UnusedEarlyBytes == unused
	})
	if kept := r.Stats().CachedBytes; kept != 0 {
		t.Errorf("a gateway with no cache keeps %d bytes", kept)
	}
}

func TestAnotherGatewayNeitherRepeatsNorMissesIt(t *testing.T) {
	t.Parallel()
	r := newColdRig(t)
	other := r.through(r.addGateway())
	other.eventually("the range comes from the first gateway", func() bool {
		r.readAheadOfFirstRange()
		other.ReadAhead("client", r.blobs, 0, rangeSize)
		other.must(other.read(laterRange, rangeSize))
		r.settle()
		return other.Stats().PeerBytes >= rangeSize
	})
	if early := other.Stats().EarlyBytes; early != 0 {
		t.Errorf("the second gateway read %d bytes ahead too", early)
	}
}

func TestWhatWasReadAheadOfAnOldVersionIsNeitherServedNorKept(t *testing.T) {
	t.Parallel()
	r := newColdRig(t)
	r.readAheadOfFirstRange()
	r.random.Read(r.data)
	r.blobs = []stripe.Blob{r.NewBlob(stripe.NewContentID(), int64(len(r.data)))}
	r.must(r.Write(t.Context(), r.blobs[0], "client", bytes.NewReader(r.data)))
	r.must(r.read(laterRange, rangeSize))
	r.settle()
	r.eventually("it is counted as unused", func() bool { return r.Stats().UnusedEarlyBytes == r.Stats().EarlyBytes })
}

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
	go r.Open(t.Context(), blobs, 0, 1<<30, datapath.Intent{})
	r.eventually("it has asked for 300 MiB", func() bool {
		return asked.Load()/int64(o.shape.Data)*o.shape.StripeSize() >= 300<<20
	})
	if held := r.Stats().ReadBuffers; held > 320<<20 {
		t.Errorf("it holds %d bytes", held)
	}
}
