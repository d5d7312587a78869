// Package export writes a store's objects out as plain files or plain objects.
//
// It only reads the store's bucket, and needs no cluster and no secret. It guarantees that
//
//   - every byte has passed its writer's checksum;
//   - an object appears at the target whole or not at all, and one that does not is reported;
//   - no key writes outside the target's folder (folder.go);
//   - memory is bounded, whatever the number of objects.
//
// See journal/backup-and-export.md.
package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/backing"
	"mayfly/internal/base/buffer"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// journal/backup-and-export.md says what they give.
const (
	parallelReads   = 128
	parallelObjects = 256
	// memoryLimit bounds the object bytes that are on their way.
	memoryLimit = 768 << 20
	// After so many failures in a row that are not a key's own, the bucket or the target has failed as a whole.
	mostFailuresInARow = 100
)

// ErrKey marks the failures that say nothing about other keys.
var ErrKey = errors.New("cannot be exported")

var errCorrupt = fmt.Errorf("%w: its bytes fail their checksums", ErrKey)

// Target takes the objects of one export, many at once.
type Target interface {
	// Has reports whether the version is there already. It, or else Create, fails if the name is taken by what no export has written.
	Has(ctx context.Context, v object.Version) (bool, error)
	// HasFolders reports whether the keys a and a/b exclude each other.
	HasFolders() bool
	// LeastPart is the size that each part of an object but the last must have.
	LeastPart(v object.Version) int64
	Create(ctx context.Context, v object.Version) (Writer, error)
}

// Writer takes the parts of one object, many at once and in any order. It must be finished or aborted.
type Writer interface {
	Write(ctx context.Context, p Part) error
	Finish(ctx context.Context) error
	Abort(ctx context.Context)
}

// Part is a run of an object's bytes.
type Part struct {
	Number       int32 // from 1
	Offset, Size int64
	Data         [][]byte
}

// Progress counts while an export runs.
type Progress struct {
	Written, Unchanged, Failed atomic.Int64 // objects
	Bytes                      atomic.Int64
}

// Config says what to export, and where to.
type Config struct {
	Store          backing.Bucket
	Bucket, Prefix string
	Target         Target
	Progress       *Progress
	// Report is told of each key that is left out, one at a time.
	Report func(key string, reason error)
	// Presumed is told of each key whose version the bucket alone does not prove. If the store fell silent amid its write, it gets
	// the version that a restart would give it. If the log of 505ead59 may have lost its write, it gets the one before.
	Presumed func(key string)
	// Missing is told of each key that is absent because its first write lacked bytes. See catalog/missing.go.
	Missing func(key string)
	// AcceptPresumed spares ErrPresumed.
	AcceptPresumed bool
}

// export is one call of Run.
type export struct {
	Config
	reads, memory *semaphore.Weighted
	buffers       buffer.Pool

	mu             sync.Mutex
	failuresInARow int
}

// Run returns nil, ErrPresumed or ErrNoOneState once every object has been written or reported.
func Run(ctx context.Context, cfg Config) error {
	e := &export{Config: cfg, reads: semaphore.NewWeighted(parallelReads), memory: semaphore.NewWeighted(memoryLimit)}
	e.buffers.Limit = memoryLimit / 2
	objects, ctx := errgroup.WithContext(ctx)
	objects.SetLimit(parallelObjects)
	var lap sync.WaitGroup
	keys := lookahead{visit: func(v object.Version, hasKeysBelow bool) {
		lap.Add(1)
		objects.Go(func() error {
			defer lap.Done()
			return e.note(ctx, v.Key, e.object(ctx, v, hasKeysBelow))
		})
	}}
	last := ""
	err := list(ctx, cfg, newLaps(cfg.Bucket, catalog.VersionRecords(cfg.Bucket, cfg.Prefix)), func(v object.Version) error {
		if v.Key <= last { // a later lap has begun, and may have a newer version of a key that is still being written
			keys.reach("")
			lap.Wait()
		}
		last = v.Key
		keys.add(v)
		return ctx.Err()
	})
	if undecided, some := errors.AsType[UndecidedError](err); some {
		for _, key := range undecided.Keys {
			err = e.note(ctx, key, errUndecided)
		}
	}
	if err == nil || errors.Is(err, ErrPresumed) || errors.Is(err, ErrNoOneState) {
		keys.reach("")
	}
	if stopped := objects.Wait(); stopped != nil {
		return stopped
	}
	return err
}

// lookahead takes keys in order, and holds each back until it is known whether others are below it, as a/b is below a.
// Such keys need not be neighbours: a.txt sorts between them. Each waiting key is a prefix of the next, so they are few.
type lookahead struct {
	visit   func(v object.Version, hasKeysBelow bool)
	waiting []object.Version
}

func (l *lookahead) add(v object.Version) {
	l.reach(v.Key)
	l.waiting = append(l.waiting, v)
}

// reach visits the waiting keys that the next key decides. The empty key stands for the end.
func (l *lookahead) reach(next string) {
	for i, v := range slices.Backward(l.waiting) {
		rest, extends := strings.CutPrefix(next, v.Key)
		if extends && rest < "/" {
			return
		}
		l.waiting = l.waiting[:i]
		l.visit(v, extends && rest[0] == '/' && !isMarker(v))
	}
}

// note takes one object's outcome, and returns an error if the export must stop.
func (e *export) note(ctx context.Context, key string, err error) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case err == nil:
		e.failuresInARow = 0
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case !errors.Is(err, ErrKey):
		e.failuresInARow++
	}
	e.Progress.Failed.Add(1)
	e.Report(key, err)
	if e.failuresInARow >= mostFailuresInARow {
		return fmt.Errorf("the export has stopped, because %d objects in a row have failed: %w", e.failuresInARow, err)
	}
	return nil
}

func (e *export) object(ctx context.Context, v object.Version, hasKeysBelow bool) error {
	if v.InDoubt() {
		return fmt.Errorf("%w: it is in doubt, and its candidates are under %s", ErrKey, object.CandidatesOf(v.Key))
	}
	has, err := e.Target.Has(ctx, v)
	if err != nil {
		return err
	}
	if has {
		e.Progress.Unchanged.Add(1)
		return nil
	}
	if hasKeysBelow && e.Target.HasFolders() { // it is better to leave out one key than a whole tree
		return fmt.Errorf("%w: other keys need its name for a folder", ErrKey)
	}
	w, err := e.Target.Create(ctx, v)
	if err != nil {
		return err
	}
	if err = e.copyBytes(ctx, v, w); err == nil {
		err = w.Finish(ctx)
	}
	if err != nil {
		w.Abort(context.WithoutCancel(ctx))
		return err
	}
	e.Progress.Written.Add(1)
	return nil
}

func (e *export) copyBytes(ctx context.Context, v object.Version, w Writer) error {
	if len(v.Blobs) == 0 {
		return e.write(ctx, w, Part{Number: 1, Size: v.Size, Data: [][]byte{v.Inline}})
	}
	parts, ctx := errgroup.WithContext(ctx)
	for p, stripes := range partsOf(v, e.Target.LeastPart(v)) {
		room := min(p.Size, memoryLimit)
		if err := e.memory.Acquire(ctx, room); err != nil {
			parts.Go(func() error { return err }) // unless a part has failed first
			break
		}
		parts.Go(func() error {
			defer e.memory.Release(room)
			return e.copyPart(ctx, w, p, stripes)
		})
	}
	return parts.Wait()
}

// partsOf groups an object's stripes into parts, which have no data yet.
func partsOf(v object.Version, least int64) iter.Seq2[Part, []stripe.Stripe] {
	return func(yield func(Part, []stripe.Stripe) bool) {
		p := Part{Number: 1}
		var stripes []stripe.Stripe
		for _, blob := range v.Blobs {
			for i := range blob.Stripes() {
				if p.Size >= least {
					if !yield(p, stripes) {
						return
					}
					p = Part{Number: p.Number + 1, Offset: p.Offset + p.Size}
					stripes = nil
				}
				s := blob.Stripe(i)
				stripes = append(stripes, s)
				p.Size += int64(s.Size)
			}
		}
		yield(p, stripes)
	}
}

func (e *export) copyPart(ctx context.Context, w Writer, p Part, stripes []stripe.Stripe) error {
	var borrowed [][]byte
	defer func() { e.buffers.Put(borrowed...) }()
	reads, reading := errgroup.WithContext(ctx)
	for _, s := range stripes {
		var columns [][]byte
		for _, segment := range s.Segments() {
			data := e.buffers.Get(int(segment.Size))
			borrowed = append(borrowed, data)
			columns = slices.AppendSeq(columns, slices.Chunk(data, s.ChunkSize()))
			reads.Go(func() error {
				if err := e.read(reading, s, segment, data); !errors.Is(err, errCorrupt) {
					return err
				}
				return e.read(reading, s, segment, data) // they may have been changed on the way
			})
		}
		p.Data = s.Whole().Cells(p.Data, columns, 0, int(s.Size))
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return e.write(ctx, w, p)
}

func (e *export) write(ctx context.Context, w Writer, p Part) error {
	err := w.Write(ctx, p)
	if err == nil {
		e.Progress.Bytes.Add(p.Size)
	}
	return err
}

// read fills data with a segment, and verifies it.
func (e *export) read(ctx context.Context, s stripe.Stripe, segment stripe.Segment, data []byte) error {
	if err := e.reads.Acquire(ctx, 1); err != nil {
		return err
	}
	n := 0
	err := backing.RetryLong(ctx, func() (err error) {
		n, err = readInto(ctx, e.Store, segment.Key, data)
		return err
	})
	e.reads.Release(1)
	switch {
	case errors.Is(err, backing.ErrNotFound):
		return fmt.Errorf("%w: its bytes are gone, as when it has been replaced or deleted meanwhile (%s)", ErrKey, segment.Key)
	case errors.Is(err, object.ErrKeyRefused):
		return fmt.Errorf("%w: %w", ErrKey, err)
	case errors.Is(err, backing.ErrPastEnd), err == nil && !s.VerifySegment(segment, data[:n]):
		return fmt.Errorf("%w (%s)", errCorrupt, segment.Key)
	}
	return err
}

// readInto tells an object that is too short, which is no error here, from a stream that breaks. io.ReadFull would not.
func readInto(ctx context.Context, bucket backing.Bucket, key string, data []byte) (n int, _ error) {
	body, err := bucket.GetRange(ctx, key, 0, int64(len(data)))
	if err != nil {
		return 0, err
	}
	defer body.Close()
	for more := 0; n < len(data) && err == nil; n += more {
		more, err = body.Read(data[n:])
	}
	if err == io.EOF {
		return n, nil
	}
	return n, err
}
