package pipeline

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/load"
)

const (
	operationTimeout = 3 * time.Minute
	cleaners         = 32
)

// Store is what is being measured.
type Store interface {
	load.Store
	// PutParts writes a multipart upload, with at most atOnce parts on their way.
	PutParts(ctx context.Context, endpoint int, key string, body *io.SectionReader, partSize int64, atOnce int) error
}

// Operation is one read or write of a whole file, or one query of it in all its requests.
type Operation struct {
	Write    bool
	File     File
	Query    *Query
	Key      string
	Endpoint int
	// Due is when its task was ready for it. Wait counts from then, however late it began.
	Due  time.Time
	Wait time.Duration
	// Trace is set for reads that succeeded.
	Trace load.Trace
	Err   error
}

// Record is what happened in a run.
type Record struct {
	Began      time.Time
	Operations []Operation
	// Pipelines has the time of each pipeline that ran to its end, without its lags: the sum, over
	// its stages, of the time that the slowest task spent reading and writing.
	Pipelines []time.Duration
}

// Player plays pipelines against one store.
type Player struct {
	store  Store
	shape  load.Shape
	reader *load.Reader
	// salt makes this run's keys and bytes differ from those of other runs with the same seed.
	salt    uint64
	written atomic.Int64

	mu     sync.Mutex
	record Record
}

// NewPlayer returns a Player whose tasks all read in the given way.
func NewPlayer(store Store, shape load.Shape) *Player {
	return &Player{store: store, shape: shape, reader: load.NewReader(store), salt: rand.Uint64()}
}

// Moved returns the bytes read and checked so far, and the bytes of acknowledged writes.
func (p *Player) Moved() (read, written int64) { return p.reader.Checked(), p.written.Load() }

// Play returns when all the pipelines have ended. A pipeline ends early if one of its tasks fails.
func (p *Player) Play(ctx context.Context, pipelines []Pipeline) Record {
	p.record.Began = time.Now()
	var running sync.WaitGroup
	for _, pipeline := range pipelines {
		running.Go(func() { _ = p.Run(ctx, pipeline, p.record.Began.Add(pipeline.Start)) }) // the operation that failed is in the record
	}
	running.Wait()
	return p.record
}

// Run plays one pipeline, whose first stage is ready at the given time.
func (p *Player) Run(ctx context.Context, pipeline Pipeline, ready time.Time) error {
	var total time.Duration
	for _, stage := range pipeline.Stages {
		took, err := p.runStage(ctx, stage, ready)
		if err != nil {
			return err
		}
		total += took
		ready = time.Now()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.record.Pipelines = append(p.record.Pipelines, total)
	return nil
}

// runStage returns the time of the slowest task, without its lag.
func (p *Player) runStage(ctx context.Context, stage Stage, ready time.Time) (time.Duration, error) {
	var tasks errgroup.Group
	took := make([]time.Duration, len(stage))
	for i, task := range stage {
		tasks.Go(func() error {
			due := ready.Add(task.Lag)
			err := p.runTask(ctx, task, due)
			took[i] = time.Since(due)
			return err
		})
	}
	err := tasks.Wait()
	return slices.Max(took), err
}

func (p *Player) runTask(ctx context.Context, task Task, due time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(due)):
	}
	endpoint := task.Machine % p.store.Endpoints()
	var reads errgroup.Group
	for _, input := range task.Inputs {
		reads.Go(func() error {
			return p.perform(ctx, Operation{File: input, Query: task.Query, Endpoint: endpoint, Due: due})
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if len(task.Inputs) > 0 {
		due = time.Now()
	}
	var writes errgroup.Group
	for _, output := range task.Outputs {
		writes.Go(func() error {
			return p.perform(ctx, Operation{Write: true, File: output, Endpoint: endpoint, Due: due})
		})
	}
	return writes.Wait()
}

func (p *Player) perform(ctx context.Context, op Operation) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	object := p.objectOf(op.File)
	op.Key = object.Key
	switch {
	case op.Write:
		op.Err = p.write(ctx, op.Endpoint, object, op.File.Upload)
	case op.Query != nil:
		op.Trace, op.Err = p.reader.Query(ctx, op.Endpoint, object, p.objectOf(op.Query.Index), op.Query.Offsets)
	default:
		op.Trace, op.Err = p.reader.Read(ctx, op.Endpoint, object, p.shape)
	}
	op.Wait = time.Since(op.Due)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.record.Operations = append(p.record.Operations, op)
	return op.Err
}

// Outputs returns the objects that a pipeline writes when this player plays it.
func (p *Player) Outputs(pipeline Pipeline) (objects []load.Object) {
	for _, task := range slices.Concat(pipeline.Stages...) {
		for _, output := range task.Outputs {
			objects = append(objects, p.objectOf(output))
		}
	}
	return objects
}

func (p *Player) objectOf(file File) load.Object { return load.NewObject(file.Seed^p.salt, file.Size) }

func (p *Player) write(ctx context.Context, endpoint int, object load.Object, upload Upload) error {
	if err := upload.Write(ctx, p.store, endpoint, object); err != nil {
		return err
	}
	p.written.Add(object.Size)
	return nil
}

// Clean deletes all that Play may have left in the store.
func (p *Player) Clean(ctx context.Context) error {
	deleters, ctx := errgroup.WithContext(ctx)
	deleters.SetLimit(cleaners)
	for _, op := range p.record.Operations {
		if op.Write {
			deleters.Go(func() error { return p.store.Delete(ctx, op.Endpoint, op.Key) })
		}
	}
	return deleters.Wait()
}
