package writes

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/pipeline"
)

const (
	operationLimit = 2 * time.Minute
	// So many operations are prepared, checked or cleaned up at a time, if their objects are of up to 1 MB, and if not.
	smallAtOnce, largeAtOnce = 32, 8
	objectsAtOnce            = 8
)

// Store is what is being measured.
type Store interface {
	pipeline.Store
	// List returns the first page of the keys that are directly in a folder.
	List(ctx context.Context, endpoint int, folder string) ([]string, error)
}

// Sample is one operation that was timed.
type Sample struct {
	// Upload is how it wrote. A task or a workflow has none.
	Upload pipeline.Upload
	// Bytes is the size of all that it wrote.
	Bytes int64
	// Wait counts from when the operation was due, however late it began.
	Wait time.Duration
	Err  error
}

type operation struct {
	number   int
	start    time.Duration
	endpoint int
	object   load.Object
	pipeline pipeline.Pipeline // of a Whole row
	// sent has all that the operation tried to write.
	sent []load.Object
	Sample
}

// Player plays one row against one store: Prepare, Play and Check in that order, and then Clean if need be.
type Player struct {
	row        Row
	store      Store
	reader     *load.Reader
	workflows  *pipeline.Player
	operations []*operation
}

// NewPlayer draws the operations that begin within the duration.
func NewPlayer(row Row, store Store, seed uint64, duration time.Duration) *Player {
	p := &Player{row: row, store: store, reader: load.NewReader(store), workflows: pipeline.NewPlayer(store, row.Reader)}
	dice := rand.New(rand.NewPCG(seed, 0))
	count := row.count(duration)
	for i := range count {
		p.operations = append(p.operations, &operation{
			number: i, start: time.Duration(dice.Int64N(int64(duration))), endpoint: dice.IntN(1<<16) % store.Endpoints(),
			object: load.NewObject(rand.Uint64(), row.size(i, count)), // keys and bytes differ from run to run
		})
	}
	if row.Kind == Whole {
		for i, drawn := range (pipeline.Workflows{Upload: row.upload(0), TestData: row.TestData}).Draw(seed, count) {
			p.operations[i].pipeline = drawn
		}
	}
	return p
}

// Prepare writes the objects that the row will delete.
func (p *Player) Prepare(ctx context.Context) error {
	if p.row.Kind != Delete {
		return nil
	}
	return p.untimed(ctx, func(ctx context.Context, op *operation) error {
		return p.write(ctx, op, op.object, p.row.upload(op.number))
	})
}

// Play returns when every operation has ended.
func (p *Player) Play(ctx context.Context) []Sample {
	began := time.Now()
	var running errgroup.Group
	running.SetLimit(cmp.Or(p.row.Clients, -1))
	for _, op := range p.operations {
		running.Go(func() error {
			due := began.Add(op.start)
			if p.row.Clients > 0 {
				due = time.Now()
			}
			p.measure(ctx, op, due)
			return nil
		})
	}
	_ = running.Wait() // each operation keeps its own error
	samples := make([]Sample, len(p.operations))
	for i, op := range p.operations {
		samples[i] = op.Sample
		for _, object := range op.sent {
			samples[i].Bytes += object.Size
		}
	}
	return samples
}

func (p *Player) measure(ctx context.Context, op *operation, due time.Time) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(operationLimit))
	defer cancel()
	select {
	case <-ctx.Done():
		op.Err = ctx.Err()
	case <-time.After(time.Until(due)):
		op.Err = p.perform(ctx, op)
		op.Wait = time.Since(due)
	}
}

func (p *Player) perform(ctx context.Context, op *operation) error {
	switch p.row.Kind {
	case Task:
		return p.runTask(ctx, op)
	case Whole:
		op.sent = p.workflows.Outputs(op.pipeline)
		return p.workflows.Run(ctx, op.pipeline, time.Now())
	case Delete:
		return p.store.Delete(ctx, op.endpoint, op.object.Key)
	}
	op.Upload = p.row.upload(op.number)
	if err := p.write(ctx, op, op.object, op.Upload); err != nil || p.row.Kind != HandOff {
		return err
	}
	_, err := p.reader.Read(ctx, p.otherEndpoint(op), op.object, p.row.Reader)
	return err
}

func (p *Player) write(ctx context.Context, op *operation, object load.Object, upload pipeline.Upload) error {
	op.sent = append(op.sent, object)
	return upload.Write(ctx, p.store, op.endpoint, object)
}

// otherEndpoint is one that the operation did not write through, if there is one.
func (p *Player) otherEndpoint(op *operation) int { return (op.endpoint + 1) % p.store.Endpoints() }

// Check reads back what each successful operation wrote, or finds that what it deleted is gone.
func (p *Player) Check(ctx context.Context) error {
	return p.untimed(ctx, func(ctx context.Context, op *operation) error {
		switch {
		case op.Err != nil || p.row.Kind == HandOff:
			return nil
		case p.row.Kind == Delete:
			return p.expectAbsent(ctx, p.otherEndpoint(op), op.object.Key)
		}
		return each(op.sent, func(object load.Object) error {
			_, err := p.reader.Read(ctx, p.otherEndpoint(op), object, load.Shape{Streams: 10, RangeSize: load.CLIPart})
			return err
		})
	})
}

// Clean deletes all that the row may have left in the store.
func (p *Player) Clean(ctx context.Context) error {
	return p.untimed(ctx, func(ctx context.Context, op *operation) error {
		return each(op.sent, func(object load.Object) error { return p.store.Delete(ctx, op.endpoint, object.Key) })
	})
}

// each works on a few of one operation's objects at a time.
func each(objects []load.Object, do func(load.Object) error) error {
	var workers errgroup.Group
	workers.SetLimit(objectsAtOnce)
	for _, object := range objects {
		workers.Go(func() error { return do(object) })
	}
	return workers.Wait()
}

func (p *Player) untimed(ctx context.Context, do func(context.Context, *operation) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationLimit)
	defer cancel()
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(smallAtOnce)
	if p.row.Most > mb || p.row.Kind == Whole {
		workers.SetLimit(largeAtOnce)
	}
	for _, op := range p.operations {
		workers.Go(func() error { return do(ctx, op) })
	}
	return workers.Wait()
}
