package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/report"
)

const (
	// smallFleet has room for about 1.1 GB of objects. The hot set fills a quarter of that, and the cold one is twice as large.
	smallFleet          = "--gateways=2 --min-instances=24 --max-instances=24 --instance-memory=96MiB"
	hotFiles, coldFiles = 30, 240
	fileSize            = 10 * mb
	filesAtOnce         = 4
	// hotReadEvery is the pause between the quiet user's reads during a scan.
	hotReadEvery = 200 * time.Millisecond
	// staysGoal is the percentage of the hot set that should stay in memory.
	staysGoal = 90
)

// memoryRows are the neighbours that may push a quiet user's hot set out of the fleet's memory.
func memoryRows() []neighbourRow {
	return []neighbourRow{
		{"hoard", smallFleet, func(ctx context.Context, n neighbours, out io.Writer) error {
			return n.disturb(ctx, out, "another user writes twice what the fleet holds", func(fileSet) error { return newFileSet(n.greedy, coldFiles).write(ctx) })
		}},
		{"scan.own", smallFleet, func(ctx context.Context, n neighbours, out io.Writer) error {
			return n.scan(ctx, out, "the same user scans that much once", n.quiet, 1)
		}},
		{"scan.other", smallFleet, func(ctx context.Context, n neighbours, out io.Writer) error {
			return n.scan(ctx, out, "another user scans it twice", n.greedy, 2)
		}},
	}
}

// scan has a user read cold files so many times over, while the quiet user goes on reading its hot ones.
func (n neighbours) scan(ctx context.Context, out io.Writer, what string, user load.Store, passes int) error {
	cold := newFileSet(user, coldFiles)
	if err := cold.write(ctx); err != nil {
		return err
	}
	return n.disturb(ctx, out, what, func(hot fileSet) error {
		scanned := make(chan struct{})
		var hotReader errgroup.Group
		hotReader.Go(func() error { return hot.readSlowlyUntil(ctx, scanned) })
		var err error
		for range passes {
			err = errors.Join(err, cold.read(ctx))
		}
		close(scanned)
		return errors.Join(err, hotReader.Wait())
	})
}

// disturb makes a hot set for the quiet user, and says how much of it is in memory before and after the disturbance.
func (n neighbours) disturb(ctx context.Context, out io.Writer, what string, disturbance func(hot fileSet) error) error {
	hot := newFileSet(n.quiet, hotFiles)
	if err := errors.Join(hot.write(ctx), hot.read(ctx), hot.read(ctx)); err != nil {
		return err
	}
	before, err := n.percentInMemory(ctx, hot)
	if err != nil {
		return err
	}
	if err := disturbance(hot); err != nil {
		return err
	}
	after, err := n.percentInMemory(ctx, hot)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s:\thot data in memory %.0f %% before,\t%.0f %% after;\tgoal %d %s\n", what, before, after, staysGoal, report.Verdict(after >= staysGoal))
	return nil
}

// percentInMemory reads the files, and takes all that the object server sent meanwhile for a miss.
// That is a floor, since instances that load a missed stripe read the bucket too.
func (n neighbours) percentInMemory(ctx context.Context, files fileSet) (float64, error) {
	time.Sleep(time.Second) // for the loads that earlier misses began
	before, err := n.site.api().Stats(ctx)
	if err != nil {
		return 0, err
	}
	if err := files.read(ctx); err != nil {
		return 0, err
	}
	after, err := n.site.api().Stats(ctx)
	missed := float64(after.Backing.GetBytes-before.Backing.GetBytes) / float64(len(files.objects)*fileSize)
	return 100 * max(0, 1-missed), err
}

// fileSet is some files of one user.
type fileSet struct {
	store   load.Store
	reader  *load.Reader
	objects []load.Object
}

func newFileSet(store load.Store, count int) fileSet {
	set := fileSet{store: store, reader: load.NewReader(store)}
	for range count {
		set.objects = append(set.objects, load.NewObject(rand.Uint64(), fileSize))
	}
	return set
}

func (s fileSet) write(ctx context.Context) error {
	return s.each(ctx, func(ctx context.Context, endpoint int, o load.Object) error {
		return s.store.Put(ctx, endpoint, o.Key, o.Content.Section(0, o.Size), 0)
	})
}

func (s fileSet) read(ctx context.Context) error { return s.each(ctx, s.readOne) }

func (s fileSet) readOne(ctx context.Context, endpoint int, o load.Object) error {
	_, err := s.reader.Read(ctx, endpoint, o, load.Shape{})
	return err
}

func (s fileSet) readSlowlyUntil(ctx context.Context, end <-chan struct{}) error {
	for i := 0; ; i++ {
		select {
		case <-end:
			return nil
		case <-time.After(hotReadEvery):
		}
		if err := s.readOne(ctx, i%s.store.Endpoints(), s.objects[i%len(s.objects)]); err != nil {
			return err
		}
	}
}

func (s fileSet) each(ctx context.Context, do func(ctx context.Context, endpoint int, o load.Object) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(filesAtOnce)
	for i, object := range s.objects {
		workers.Go(func() error { return do(ctx, i%s.store.Endpoints(), object) })
	}
	return workers.Wait()
}
