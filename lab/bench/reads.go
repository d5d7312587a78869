package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin"
	"mayfly/internal/admin/residency"
	"mayfly/internal/base/sleep"
	"mayfly/lab/bench/load"
	"mayfly/lab/bench/pipeline"
	"mayfly/lab/bench/report"
	"mayfly/lab/bench/target"
)

const (
	readsScenario = "reads"
	readsAbout    = "single reads of many shapes, cold, from instances and through a link, beside the same reads of the bare bucket"

	ownBucket = "bench"
	// A row reads each of its objects once. It has one for each readTime of --duration, and mostRead bytes of them at most.
	readsDuration = 3 * time.Second
	readTime      = 60 * time.Millisecond
	mostRead      = 1200 * mb
	// linkedSettles is how long a new object of a linked bucket is passed on, and not read through memory.
	linkedSettles = 3 * time.Second
)

// readState is where a row's objects are when they are read.
type readState struct {
	name   string
	linked bool
	// before is what is done to them first. Anything but "" also has the gateways look the keys up.
	before residency.Action
	// copyTo, if set, is the bucket into which they are copied, in place of a read. On the bare bucket a copy stays in its bucket.
	copyTo string
}

// readKind is a size of object, and a way to read it.
type readKind struct {
	name       string
	size, part int64 // part is 0 for one PUT
	shape      load.Shape
}

type readRow struct {
	readState
	readKind
}

func (r readRow) String() string { return r.readState.name + "." + r.readKind.name }

func readRows() (rows []readRow) {
	one, ten, cli, crt := load.Shape{}, load.Shape{Streams: 10}, load.AsTheCLI(), pipeline.AsTheCRT()
	kinds := []readKind{
		{"4k", 10 * mb, 0, load.Shape{Seek: 4 << 10}}, {"seek", 10 * mb, 0, load.Shape{Seek: 64_000}}, {"tail", 10 * mb, 0, load.Shape{Seek: -64_000}},
		{"1m", 10 * mb, 0, load.Shape{Seek: mb}}, {"region", 30 * mb, load.CLIPart, load.Shape{Region: 4 * mb}}, {name: "query", size: 30 * mb, part: load.CLIPart},
		{"12k", 12_000, 0, one}, {"300k", 300_000, 0, one}, {"2m", 2 * mb, 0, one},
		{"10.x1", 10 * mb, 0, one}, {"10.x10", 10 * mb, 0, ten}, {"10.cli", 10 * mb, load.CLIPart, cli}, {"10.crt", 10 * mb, load.CLIPart, crt},
		{"30.x10", 30 * mb, load.CLIPart, ten}, {"30.odd", 30 * mb, 5<<20 + 12_345, cli},
		{"100.x1", 100 * mb, load.CLIPart, one}, {"100.x10", 100 * mb, load.CLIPart, ten}, {"100.cli", 100 * mb, load.CLIPart, cli}, {"100.crt", 100 * mb, load.CLIPart, crt},
	}
	for _, state := range []readState{
		{name: "cold", before: residency.Evict}, {name: "warm", before: residency.Warm}, {name: "link", linked: true}, {name: "fixed", linked: true},
		{name: "linkcold", linked: true, before: residency.Evict}, {name: "linkwarm", linked: true, before: residency.Warm},
	} {
		for _, kind := range kinds {
			rows = append(rows, readRow{state, kind})
		}
	}
	for _, state := range []readState{{name: "publish", copyTo: linkedBucket}, {name: "move", copyTo: ownBucket}} {
		for _, kind := range []readKind{
			{name: "20k", size: 20_000}, {name: "6", size: 6 * mb}, {name: "350", size: 350 * mb, part: load.CLIPart},
			{name: unnamed, size: 350 * mb, part: load.CLIPart}, {name: "2000", size: 2 * gb, part: load.CLIPart},
		} {
			rows = append(rows, readRow{state, kind})
		}
	}
	return rows
}

func (c *Command) runReads(ctx context.Context, out, progress io.Writer) (err error) {
	rows, err := chooseRows(readRows(), c.Pipelines.Rows, readRow.String)
	if err != nil {
		return err
	}
	site, err := c.Site.open(ctx, strings.Fields("--profile=aws --agents=1 --gateway-cache=0 --instance-memory=256MiB --min-instances=64 --max-instances=64 --churn=0 --immutable-prefix=fixed/ --linked-bucket="+linkedBucket), progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	if site.Lab == "" {
		return errors.New("the scenario reads needs a lab cluster")
	}
	fmt.Fprintln(out, "row: count, Mayfly's p50/p99, the bucket's, in ms; for each read: GETs, calls, kB from the bucket, from instances, into them")
	for _, row := range rows {
		if err := c.playReadRow(ctx, site, row, out); err != nil {
			return fmt.Errorf("%s: %w", row, err)
		}
	}
	return nil
}

func (c *Command) playReadRow(ctx context.Context, site *site, row readRow, out io.Writer) (err error) {
	bucket := ownBucket
	if row.linked {
		bucket = linkedBucket
	}
	bare, err := target.OpenS3(ctx, site.backingService(), bucket)
	if err != nil {
		return err
	}
	defer bare.Close()
	service := site.mayflyService()
	if row.readKind.name == "query" {
		service.App = "htslib"
	}
	own, err := target.OpenS3(ctx, service, bucket)
	if err != nil {
		return err
	}
	defer own.Close()
	homes := []*target.S3{bare, own}
	if row.linked {
		homes = homes[:1]
	}

	folder := fmt.Sprintf("%s/%016x/", row.readState.name, rand.Uint64())
	objects := make([]load.Object, max(1, min(int64(cmp.Or(c.Workload.Duration, readsDuration)/readTime), mostRead/row.size)))
	for i := range objects {
		objects[i] = load.NewObject(rand.Uint64(), row.size)
		objects[i].Key = folder + objects[i].Key
	}
	for _, home := range homes {
		if _, err := timeEach(objects, 4, func(o load.Object) error { return home.Put(ctx, 0, o.Key, o.Content.Section(0, o.Size), row.part) }); err != nil {
			return err
		}
		defer func() {
			_, left := timeEach(objects, 32, func(o load.Object) error { return home.Delete(ctx, 0, o.Key) })
			err = errors.Join(err, left)
		}()
	}
	settled := time.Now().Add(linkedSettles)
	clients := max(1, c.Workload.Clients)
	readBare, readOwn := row.reader(ctx, bare), row.reader(ctx, own)
	if row.copyTo != "" {
		var to *target.S3
		if to, err = target.OpenS3(ctx, service, row.copyTo); err != nil {
			return err
		}
		defer to.Close()
		readBare, readOwn = row.copier(ctx, bare), row.copier(ctx, to)
		defer func() { err = errors.Join(err, checkCopies(ctx, objects, bare), checkCopies(ctx, objects, to)) }()
	}
	theirs, err := timeEach(objects, clients, readBare)
	if err != nil {
		return err
	}
	sleep.For(ctx, time.Until(settled))
	gateway := admin.Client{AdminURL: site.Dashboard}
	if row.before != "" {
		if _, err := gateway.Residency(ctx, residency.Request{Action: row.before, Bucket: bucket, Prefix: folder}, func(int64) {}); err != nil {
			return err
		}
	}
	before := site.stats(ctx)
	ours, err := timeEach(objects, clients, readOwn)
	sleep.For(ctx, trailingRequests)
	after := site.stats(ctx)
	if err != nil || before == nil || after == nil {
		return cmp.Or(err, errors.New("the lab gave no counts"))
	}
	each := func(before, after int64) float64 { return float64(after-before) / float64(len(objects)) }
	fmt.Fprintf(out, "%-16s %3d %4.0f/%-4.0f %4.0f/%-4.0f %5.1f %4.1f %.0f %.0f %.0f\n", row, ours.Count, ours.P50, ours.P99, theirs.P50, theirs.P99,
		each(before.Backing.GetRequests-before.Backing.LogGets, after.Backing.GetRequests-after.Backing.LogGets), each(before.Instances.Invocations, after.Instances.Invocations),
		each(before.Backing.GetBytes, after.Backing.GetBytes)/1e3, each(before.Instances.BytesOut, after.Instances.BytesOut)/1e3, each(before.Instances.BytesIn, after.Instances.BytesIn)/1e3)
	_, err = gateway.Residency(ctx, residency.Request{Action: residency.Evict, Bucket: bucket, Prefix: folder}, func(int64) {}) // so that the fleet never fills
	return err
}

// reader returns a function that reads an object as the row says, and checks its bytes.
func (r readRow) reader(ctx context.Context, store load.Store) func(load.Object) error {
	reader := load.NewReader(store)
	return func(o load.Object) (err error) {
		endpoint := rand.IntN(store.Endpoints())
		if r.readKind.name == "query" {
			return reader.QueryIndexed(ctx, endpoint, o, rand.Int64N(o.Size-load.RegionSize))
		}
		_, err = reader.Read(ctx, endpoint, o, r.shape)
		return err
	}
}

const (
	copySuffix = ".copy"
	unnamed    = "unnamed" // the kind of copy whose parts do not name their source's ETag
)

func (r readRow) copier(ctx context.Context, to *target.S3) func(load.Object) error {
	return func(o load.Object) error {
		return to.Copy(ctx, 0, o.Key+copySuffix, ownBucket+"/"+o.Key, o.Size, r.readKind.name != unnamed)
	}
}

// checkCopies reads the objects' copies, and deletes them.
func checkCopies(ctx context.Context, objects []load.Object, in *target.S3) error {
	_, err := timeEach(objects, 8, func(o load.Object) error {
		o.Key += copySuffix
		_, err := load.NewReader(in).Read(ctx, 0, o, load.Shape{Streams: 20, RangeSize: load.CLIPart})
		return errors.Join(err, in.Delete(ctx, 0, o.Key))
	})
	return err
}

// timeEach calls do for each object, so many at a time.
func timeEach(objects []load.Object, atOnce int, do func(load.Object) error) (report.Waits, error) {
	var mu sync.Mutex
	var times []time.Duration
	var running errgroup.Group
	running.SetLimit(atOnce)
	for _, o := range objects {
		running.Go(func() error {
			began := time.Now()
			err := do(o)
			mu.Lock()
			defer mu.Unlock()
			times = append(times, time.Since(began))
			return err
		})
	}
	err := running.Wait()
	return report.WaitsOf(times), err
}
