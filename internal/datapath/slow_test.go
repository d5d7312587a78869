package datapath_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

// pausingClient takes some bytes, then nothing until resume is closed, then the rest.
type pausingClient struct {
	got    bytes.Buffer
	after  int
	paused *atomic.Int64
	resume <-chan struct{}
}

func (c *pausingClient) Write(p []byte) (int, error) {
	if c.got.Len() <= c.after && c.after < c.got.Len()+len(p) {
		c.paused.Add(1)
		<-c.resume
	}
	return c.got.Write(p) // only now, so that it would see bytes that were recycled meanwhile
}

func TestStalledReadersHoldLittleMemoryAndThenGetTheirBytes(t *testing.T) {
	for _, disk := range []int64{1 << 30, 0} {
		t.Run(fmt.Sprint("disk=", disk), func(t *testing.T) {
			t.Parallel()
			// One piece for each reader would be twice the memory for reading.
			const readers, apart, length, readMemory = 44, 1_100_000, 3_000_000, 64 << 20 * 35 / 100
			o := usual()
			o.memory, o.disk = 64<<20, disk
			r := newRig(t, o, readers*apart+length)
			resume := make(chan struct{})
			var paused atomic.Int64
			var crowd sync.WaitGroup
			for i := range readers {
				crowd.Go(func() {
					s, err := r.Reader.Open(t.Context(), r.blobs, int64(i*apart), length, reading.Intent{})
					if err != nil {
						t.Error(err)
						return
					}
					defer s.Close()
					client := &pausingClient{after: i * length / readers, paused: &paused, resume: resume}
					_, err = s.WriteTo(client)
					if err != nil || !bytes.Equal(client.got.Bytes(), r.data[i*apart:][:length]) {
						t.Errorf("reader %d got %d bytes, or wrong ones: %v", i, client.got.Len(), err)
					}
				})
			}
			r.eventually("all have stalled, and most of the memory is free", func() bool {
				stats := r.Stats()
				return paused.Load() == readers && stats.SlowStreams == readers && stats.ReadBuffers <= readMemory/2
			})
			if used := r.Stats().Spool.UsedBytes; (used > 0) != (disk > 0) {
				t.Errorf("%d bytes are on disk", used)
			}
			r.must(r.read(0, 10_000_000))
			close(resume)
			crowd.Wait()
			r.settle()
		})
	}
}

// A copy inside the gateway uses Read, and may wait long for its turn at the bucket.
func TestAStreamThatIsNotReadIsSpooledOnlyWhenMemoryIsShort(t *testing.T) {
	t.Parallel()
	const size, plenty, short = 2_600_000, 8, 10 // half the memory for reading is nine of them
	o := usual()
	o.memory = 128 << 20
	r := newRig(t, o, slices.Repeat([]int64{size}, short)...)
	var streams []*reading.Stream
	openUpTo := func(count int) {
		for len(streams) < count {
			s, err := r.Reader.Open(t.Context(), r.blobs, int64(len(streams)*size), size, reading.Intent{})
			r.must(err)
			t.Cleanup(func() { s.Close() })
			streams = append(streams, s)
		}
	}
	openUpTo(plenty)
	r.eventually("they are slow", func() bool { return r.Stats().SlowStreams == plenty })
	if stats := r.Stats(); stats.Spool.UsedBytes > 0 {
		t.Fatalf("the disk was used with memory to spare: %+v", stats)
	}
	openUpTo(short)
	r.eventually("one is spooled", func() bool { return r.Stats().Spool.UsedBytes > 0 })
	for i, s := range streams {
		got, err := io.ReadAll(s)
		if err != nil || !bytes.Equal(got, r.data[i*size:][:size]) {
			t.Errorf("reader %d got %d bytes, or wrong ones: %v", i, len(got), err)
		}
	}
}

// halveScratchFiles cuts short the files that are open in dir. They have no names.
func halveScratchFiles(t *testing.T, dir string) {
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	if len(descriptors) == 0 {
		t.Skip("this needs Linux")
	}
	for _, path := range descriptors {
		target, _ := os.Readlink(path)
		info, err := os.Stat(path)
		if err == nil && strings.HasPrefix(target, dir+"/") {
			if err := os.Truncate(path, info.Size()/2); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestBytesThatTheScratchDiskLosesAreFetchedAgain(t *testing.T) {
	for name, take := range map[string]func(*reading.Stream, *bytes.Buffer) (int64, error){
		"Read":    func(s *reading.Stream, to *bytes.Buffer) (int64, error) { return to.ReadFrom(s) },
		"WriteTo": func(s *reading.Stream, to *bytes.Buffer) (int64, error) { return s.WriteTo(to) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const readers, size, skipped = 10, 2_600_000, 1000 // half the memory for reading is nine of them
			o := usual()
			o.memory, o.diskDir = 128<<20, t.TempDir()
			r := newRig(t, o, slices.Repeat([]int64{size / 2}, 2*readers)...)
			var streams []*reading.Stream
			for i := range readers {
				s, err := r.Reader.Open(t.Context(), r.blobs, int64(i*size+skipped), size-skipped, reading.Intent{})
				r.must(err)
				defer s.Close()
				streams = append(streams, s)
			}
			r.eventually("one is spooled", func() bool { return r.Stats().Spool.UsedBytes > 1<<20 })
			halveScratchFiles(t, o.diskDir)
			for i, s := range streams {
				var got bytes.Buffer
				_, err := take(s, &got)
				if err != nil || !bytes.Equal(got.Bytes(), r.data[i*size:][skipped:size]) {
					t.Errorf("reader %d got %d bytes, or wrong ones: %v", i, got.Len(), err)
				}
			}
			if r.Stats().Spool.Failures == 0 {
				t.Error("no reader met the damage")
			}
		})
	}
}

// pause is an empty reader that blocks until resume is closed.
type pause struct {
	paused *atomic.Int64
	resume <-chan struct{}
}

func (p pause) Read([]byte) (int, error) {
	p.paused.Add(1)
	<-p.resume
	return 0, io.EOF
}

// stallWriters starts writes of r.data that each stop at another point. The function that
// it returns lets them go on, and gives their outcomes.
func stallWriters(r *rig, writers int) (finish func() ([]stripe.Blob, []error)) {
	blobs, errs := make([]stripe.Blob, writers), make([]error, writers)
	var paused atomic.Int64
	var crowd sync.WaitGroup
	resume := make(chan struct{})
	for i := range writers {
		at := i * (len(r.data) - 1) / (writers - 1)
		body := io.MultiReader(bytes.NewReader(r.data[:at]), pause{&paused, resume}, bytes.NewReader(r.data[at:]))
		blobs[i] = r.Writer.NewBlob(stripe.NewContentID(), int64(len(r.data)))
		crowd.Go(func() { errs[i] = r.Writer.Write(r.Context(), blobs[i], writing.Options{}, body) })
	}
	r.eventually("all have stalled", func() bool { return paused.Load() == int64(writers) })
	return func() ([]stripe.Blob, []error) {
		close(resume)
		crowd.Wait()
		return blobs, errs
	}
}

func TestStalledWritersLetOthersPassAndThenStoreTheirBytes(t *testing.T) {
	t.Parallel()
	o := usual()
	o.memory, o.slots = 50<<20, 0 // room for four stripes
	r := newRig(t, o, 4_000_000)
	finish := stallWriters(r, 20)
	r.must(r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 6_000_000), writing.Options{}, r.random))
	if r.Stats().Spool.UsedBytes == 0 {
		t.Error("nothing went to the disk")
	}
	blobs, errs := finish()
	r.must(errors.Join(errs...))
	for _, blob := range blobs {
		r.blobs = []stripe.Blob{blob}
		r.must(r.readAll())
	}
	r.settle()
}

func TestWithNoDiskAStalledWriterIsRefusedSoThatOthersPass(t *testing.T) {
	t.Parallel()
	o := usual()
	o.memory, o.disk = 5<<20, 0 // room for one stripe
	r := newRig(t, o)
	var paused atomic.Int64
	resume, outcome := make(chan struct{}), make(chan error)
	body := io.MultiReader(bytes.NewReader(make([]byte, 900_000)), pause{&paused, resume}, bytes.NewReader(make([]byte, 100_000)))
	go func() {
		outcome <- r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 1_000_000), writing.Options{}, body)
	}()
	r.eventually("it has stalled", func() bool { return paused.Load() == 1 })
	r.must(r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 1_000_000), writing.Options{}, r.random))
	close(resume)
	if err := <-outcome; !errors.Is(err, limits.ErrBusy) {
		t.Errorf("the stalled write got %v", err)
	}
	r.settle()
}

// A long stream learns that it is cold only after a crowd has taken the memory, so it gives up
// its window and joins the line. Its client leaves while it waits there.
func TestAStreamThatTurnsColdInACrowdCanBeAbandoned(t *testing.T) {
	const crowd, size = 60, 200 << 20
	o := usual()
	o.memory, o.slots = 32<<20, 0
	r := newRig(t, o)
	r.bucket.SetHook(func(backingtest.Call) (none backingtest.Fault) { <-t.Context().Done(); return none })
	open := func(ctx context.Context) error {
		_, err := r.Reader.Open(ctx, []stripe.Blob{r.Writer.NewBlob(stripe.NewContentID(), size)}, 0, size, reading.Intent{})
		return err
	}
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	opened := make(chan error)

	r.directory.mu.Lock()
	go func() { opened <- open(ctx) }()
	r.eventually("the stream has its window", func() bool { return r.directory.lookups.Load() > 0 })
	for range crowd {
		go open(t.Context())
	}
	r.eventually("the crowd has come", func() bool { return r.Stats().Streams == crowd+1 })
	time.Sleep(100 * time.Millisecond)
	r.directory.mu.Unlock()
	time.Sleep(100 * time.Millisecond)
	hangUp()
	if err := <-opened; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAClientIsNotSlowWhileItsBytesWaitForTheCores(t *testing.T) {
	t.Parallel()
	r := newRig(t, usual(), sharedSize)
	var looks atomic.Int64
	var clientsFault atomic.Bool
	s, err := r.Reader.Open(t.Context(), r.blobs, 0, sharedSize, reading.Intent{AwaitsCores: func() bool { looks.Add(1); return !clientsFault.Load() }})
	r.must(err)
	defer s.Close()
	r.eventually("it has been looked at twice", func() bool { return looks.Load() >= 2 })
	if r.Stats().SlowStreams > 0 {
		t.Error("the gateway blames the client for its own delay")
	}
	clientsFault.Store(true)
	r.eventually("it is slow", func() bool { return r.Stats().SlowStreams == 1 })
}
