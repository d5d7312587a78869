package datapath_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

// countedLookups counts fetches, since each begins with a lookup.
type countedLookups struct{ noInstances }

func (d countedLookups) Locate(ctx context.Context, s stripe.Stripe, use fleet.Use) (fleet.Location, error) {
	d.lookups.Add(1)
	return d.noInstances.Locate(ctx, s, use)
}

// On a real clock, a busy machine makes these readers slow, and a slow crowd rightly gets less than stripes.
func TestACrowdOfReadersTakesTurnsAtWholeStripes(t *testing.T) {
	const readers, size = 40, 2_600_000
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		r := &rig{T: t, directory: &directory{}}
		r.Tier = datapath.New(datapath.Config{
			Bucket: backingtest.New(), Hub: link.New(link.Config{Logger: logger}), Directory: countedLookups{noInstances{r.directory}},
			Peers: reading.Peers{Server: rpc.NewServer(clusterSecret)}, Shape: usual().shape, MemoryLimit: 128 << 20, Logger: logger,
		})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the tier's timers
		for i := range readers {
			r.blobs = append(r.blobs, r.Writer.NewBlob(stripe.NewContentID(), size))
			r.must(r.Writer.Write(t.Context(), r.blobs[i], writing.Options{}, bytes.NewReader(make([]byte, size))))
		}
		r.settle()
		before := r.directory.lookups.Load()
		var crowd sync.WaitGroup
		opened := make(chan *reading.Stream, readers)
		for i := range int64(readers) {
			crowd.Go(func() {
				s, err := r.Reader.Open(t.Context(), r.blobs, i*size, size, reading.Intent{})
				if err != nil {
					t.Error(err)
				}
				opened <- s
			})
		}
		synctest.Wait()
		if come := r.Stats().Streams; come != readers || len(opened) == readers {
			t.Errorf("%d readers have come, and %d wait in line", come, readers-len(opened))
		}
		for range readers {
			s := <-opened
			_, err := s.WriteTo(io.Discard)
			r.must(errors.Join(err, s.Close()))
		}
		crowd.Wait()
		if fetches := r.directory.lookups.Load() - before; fetches != readers {
			t.Fatalf("%d fetches of %d stripes", fetches, readers)
		}
		r.settle()
	})
}
