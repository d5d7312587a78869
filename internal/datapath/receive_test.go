package datapath_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

func TestAShortWriteThatStallsOnTheDiskSendsTheBucketNothingUntilItHasArrived(t *testing.T) {
	t.Parallel()
	o := usual()
	o.memory, o.slots = 15<<20, 0 // room for one stripe
	r := newRig(t, o)
	r.data = make([]byte, 7_000_000) // three stripes
	r.random.Read(r.data)
	r.blobs = []stripe.Blob{r.Writer.NewBlob(stripe.NewContentID(), int64(len(r.data)))}
	var paused atomic.Int64
	first, second, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	body := io.MultiReader(
		bytes.NewReader(r.data[:1_000_000]), pause{&paused, first},
		bytes.NewReader(r.data[1_000_000:6_000_000]), pause{&paused, second}, bytes.NewReader(r.data[6_000_000:]))
	go func() { outcome <- r.Writer.Write(t.Context(), r.blobs[0], writing.Options{}, body) }()
	r.eventually("it has stalled in its first stripe", func() bool { return paused.Load() == 1 })
	r.must(r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 2_000_000), writing.Options{}, r.random))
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
	r.blobs = []stripe.Blob{r.Writer.NewBlob(stripe.NewContentID(), int64(len(r.data)))}
	var paused atomic.Int64
	first, second, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
	body := io.MultiReader(
		bytes.NewReader(r.data[:1_000_000]), pause{&paused, first},
		bytes.NewReader(r.data[1_000_000:9_000_000]), pause{&paused, second}, bytes.NewReader(r.data[9_000_000:]))
	go func() { outcome <- r.Writer.Write(t.Context(), r.blobs[0], writing.Options{}, body) }()
	r.eventually("it has stalled in its first stripe", func() bool { return paused.Load() == 1 })
	r.must(r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 2_000_000), writing.Options{}, r.random))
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

// newStalledRig has memory for one stripe, which a write of four stripes holds whose sender has stalled.
// finish has that sender send the rest, and returns the write's outcome. It needs no sockets.
func newStalledRig(t *testing.T, dir string, cores *turns.Line, sent func()) (r *rig, finish func() error) {
	logger := slog.New(slog.DiscardHandler)
	r = &rig{T: t, Tier: datapath.New(datapath.Config{
		Spool: &spool.Disk{Dir: dir, Limit: 1 << 30}, Cores: cores, MemoryLimit: 15 << 20, Shape: usual().shape, Logger: logger, Bucket: backingtest.New(),
		Hub: link.New(link.Config{Logger: logger}), Directory: noInstances{&directory{}}, Peers: reading.Peers{Server: rpc.NewServer(clusterSecret)},
	})}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the tier's timers
	body, sender := io.Pipe()
	outcome := make(chan error)
	go func() {
		err := r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 4*coldSize), writing.Options{}, body)
		body.Close()
		outcome <- err
	}()
	time.Sleep(time.Second)
	return r, func() error {
		_, _ = sender.Write(make([]byte, 4*coldSize)) // the outcome says what went wrong
		sent()
		return <-outcome
	}
}

// writeTogether writes a few stripes at once, whose senders are prompt.
func (r *rig) writeTogether() {
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			if err := r.Writer.Write(r.Context(), r.Writer.NewBlob(stripe.NewContentID(), coldSize), writing.Options{}, bytes.NewReader(make([]byte, coldSize))); err != nil {
				r.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestAPromptWriteDoesNotFailForAScratchFolderThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, finish := newStalledRig(t, filepath.Join(t.TempDir(), "gone"), nil, func() {})
		r.writeTogether()
		if err := finish(); !errors.Is(err, limits.ErrBusy) {
			t.Errorf("the stalled write got %v", err)
		}
		r.settle()
	})
}

func TestAWriteThatIsReadBackFromTheDiskOnFullCoresIsAnsweredInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &turns.Line{Width: 1}
		var lastByte time.Time
		r, finish := newStalledRig(t, t.TempDir(), cores, func() {
			lastByte = time.Now()
			go func() {
				for sleep.For(t.Context(), 400*time.Millisecond) {
					cores.Leave()
					cores.Enter(0)
				}
			}()
		})
		r.writeTogether()
		cores.Enter(0)
		err := finish()
		if waited := time.Since(lastByte); waited >= 30*time.Second || !errors.Is(err, limits.ErrBusy) {
			t.Errorf("after %v it got %v", waited, err)
		}
		r.settle()
	})
}
