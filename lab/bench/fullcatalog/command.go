// Package fullcatalog measures a real cluster whose catalog holds millions of
// objects against one that is nearly empty.
//
// The objects come from a generated checkpoint. Their records are real, but
// their segments are absent or empty, so they can be looked up and listed, not read.
package fullcatalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/stripe"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
)

const few = 2000 // enough objects to fill a page of a listing

// Command is `mayfly-lab full-catalog`.
type Command struct {
	Objects int `default:"10000000" help:"Objects in the full catalog. Ten million take 2 GB of --scratch for each member, and 4 for the bucket; with one part, a third of that."`
	Parts   int `default:"24" help:"Parts of each object. The AWS CLI cuts 200 MB into 24."`
	// Mix gains a catalog that resembles a workflow's. It is off so that --parts alone sets the size of a record. Turn it on to size
	// the members' disks. See journal/runs/catalog-at-size.md.
	Mix      bool          `help:"Make nine of ten objects a task's small files, most of which are stored in the catalog itself."`
	Lookups  int           `default:"5000" help:"HEAD requests a second."`
	Commits  int           `default:"1000" help:"Tiny PUTs a second, at the same time."`
	Tasks    int           `default:"200" help:"Tasks a second, of 32 requests each, in a turn of their own."`
	Duration time.Duration `default:"5s" help:"How long one turn of load lasts."`
	Rounds   int           `default:"6" help:"Turns of load for each cluster."`
	Up       []string      `help:"A flag for the cluster, such as --up=--gateways=4. Repeatable." sep:"none"`
	Segments int           `default:"0" help:"About this many of the objects' segments are put in the bucket, empty, for garbage passes to list."`
	Cluster  string        `placeholder:"DIR" help:"Fill and load the running cluster that DIR/cluster.json describes, and compare nothing. All its objects are lost."`
	Scratch  string        `default:"/dev/shm" help:"Where to make the clusters' directories, which are removed at the end."`
}

// Run prints each figure as it is measured.
func (c Command) Run(ctx context.Context) error {
	if c.Objects < few || c.Parts < 1 || c.Lookups < 1 || c.Commits < 1 || c.Tasks < 1 || c.Rounds < 1 {
		return fmt.Errorf("--objects must be at least %d, and every other number at least 1", few)
	}
	if c.Cluster != "" {
		return c.loadRunning(ctx)
	}
	dir, err := os.MkdirTemp(c.Scratch, "mayfly-full-catalog-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	empty, full := &site{Command: c}, &site{Command: c}
	empty.Objects = few
	for i, s := range []*site{empty, full} {
		defer s.close()
		if err := s.open(ctx, filepath.Join(dir, strconv.Itoa(i))); err != nil {
			return err
		}
		if err := s.fill(ctx); err != nil {
			return err
		}
	}
	compare(ctx, empty, full)
	if err := full.printLog("gateway-*", "checkpoint written"); err != nil {
		return err
	}
	full.playTasks(ctx)
	if err := full.measureMembers(ctx); err != nil {
		return err
	}
	if len(full.lab.Etcd) > 1 {
		if err := errors.Join(full.timeRejoining(ctx, follower), full.timeRejoining(ctx, leader)); err != nil {
			return err
		}
	}
	return full.timeUpkeep(ctx)
}

// compare loads the two in turns, so that whatever else the machine does hits both.
func compare(ctx context.Context, empty, full *site) {
	few, many := empty.streams(ctx), full.streams(ctx)
	for range full.Rounds {
		runTogether(ctx, few, len(empty.clients), empty.Duration)
		runTogether(ctx, many, len(full.clients), full.Duration)
	}
	for i := range many {
		ratio := float64(many[i].quantile(.99)) / float64(few[i].quantile(.99))
		fmt.Printf("%s, %d a second: the ratio of p99s is %.2f\n  nearly empty  %v\n  full          %v\n", many[i].name, many[i].rate, ratio, few[i], many[i])
	}
}

// loadRunning takes two runs: the first writes the checkpoint, and the second, once
// the members have been restarted and have loaded it, measures.
func (c Command) loadRunning(ctx context.Context) error {
	description, err := labapi.ReadCluster(c.Cluster)
	if err != nil {
		return err
	}
	s := &site{Command: c}
	defer s.close()
	if err := s.connect(ctx, description); err != nil {
		return err
	}
	head, err := s.catalog.Head(ctx)
	if err != nil {
		return err
	}
	if head.Objects < int64(c.Objects) {
		defer fmt.Println("Now restart all the catalog's members at once, and run this again.")
		return timed("checkpoint", func() error { return s.seed(ctx, c.Objects) })
	}
	whole := s.streams(ctx)
	for round := range c.Rounds {
		streams := s.streams(ctx)
		runTogether(ctx, streams, len(s.clients), c.Duration)
		fmt.Printf("round %d, p99:", round)
		for i, st := range streams {
			whole[i].add(st)
			fmt.Printf("  %s %v", st.name, st.quantile(.99))
		}
		fmt.Println()
	}
	for _, st := range whole {
		fmt.Printf("%s, %d a second: %v\n", st.name, st.rate, st)
	}
	return s.printUsage(ctx)
}

// site is a running cluster, as an operator and as a client see it.
type site struct {
	Command
	lab     *harness.Cluster // nil if someone else runs the cluster
	etcd    *memberclient.Client
	kv      catalog.KV
	catalog *catalog.Catalog
	bucket  backing.Bucket
	clients clients
	began   time.Time
}

func (s *site) open(ctx context.Context, dir string) (err error) {
	if s.lab, err = harness.Start(ctx, dir, s.Up...); err != nil {
		return err
	}
	return s.connect(ctx, s.lab.Cluster)
}

func (s *site) connect(ctx context.Context, c labapi.Cluster) (err error) {
	if s.etcd, err = memberclient.New(memberclient.Config{Endpoints: c.Etcd}); err != nil {
		return err
	}
	s.began = time.Now()
	s.kv = remotekv.New(s.etcd)
	s.catalog, s.clients = catalog.New(s.kv), newClients(c)
	s.bucket = backing.WithRetry(backing.NewS3(backing.Config{
		Endpoint: c.Backing.Endpoint, Region: c.Region, Bucket: c.Backing.Bucket,
		Credentials: credentials.NewStaticCredentialsProvider(c.Backing.AccessKey, c.Backing.SecretKey, ""),
	}))
	return s.clients.createBucket(ctx)
}

func (s *site) close() {
	if s.etcd != nil {
		s.etcd.Close()
	}
	if s.lab != nil {
		s.lab.Stop()
	}
}

// fill gives the catalog its objects, by losing it once their checkpoint is written.
func (s *site) fill(ctx context.Context) error {
	fmt.Printf("%d objects\n", s.Objects)
	if err := timed("generating", func() error { return s.seed(ctx, s.Objects) }); err != nil {
		return err
	}
	if err := s.timeRebuild(ctx); err != nil {
		return err
	}
	return errors.Join(s.printUsage(ctx), s.printMemory(ctx))
}

func (s *site) printUsage(ctx context.Context) error {
	used, _, err := s.kv.Usage(ctx)
	fmt.Printf("  %-30s %.2f GB\n", "a member's database", float64(used)/1e9)
	return err
}

// wipe empties every member's disk, and waits until every gateway serves again.
func (s *site) wipe(ctx context.Context) error {
	if _, err := s.lab.API.Inject(ctx, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: labapi.All}); err != nil {
		return err
	}
	if err := s.lab.API.Heal(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Minute)
	defer cancel()
	for gateway := range s.clients {
		for s.clients.head(ctx, gateway, keyOf(rand.IntN(s.Objects))) != nil && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
	return ctx.Err()
}

func (s *site) timeUpkeep(ctx context.Context) error {
	fmt.Printf("%d objects\n", s.Objects)
	if err := errors.Join(s.timeRebuild(ctx), s.printMemory(ctx)); err != nil {
		return err
	}
	snapshot, err := s.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	return timed("a day's sweep, catalog side", func() error {
		now := stripe.MinuteAt(time.Now())
		_, err := snapshot.BlobsIn(ctx, stripe.Minutes{From: now - 24*60, To: now + 1}, func(stripe.Blob) error { return nil })
		return err
	})
}

// timeRebuild loses every member's disk, and looks up random keys while the members download the checkpoint.
func (s *site) timeRebuild(ctx context.Context) error {
	const done = "downloaded the checkpoint"
	before, err := s.logged("catalog-*", done)
	if err != nil {
		return err
	}
	if err := timed("first answer, every disk lost", func() error { return s.wipe(ctx) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Minute)
	defer cancel()
	cold := &stream{}
	err = timed("then, until a majority has it", func() error {
		for ctx.Err() == nil {
			if now, err := s.logged("catalog-*", done); err != nil || len(now) >= len(before)+len(s.lab.Etcd)/2+1 {
				return err
			}
			began := time.Now()
			err := s.clients.head(ctx, 0, keyOf(rand.IntN(s.Objects)))
			cold.record(time.Since(began), err)
		}
		return ctx.Err()
	})
	slices.Sort(cold.waits)
	fmt.Printf("  %-30s %v\n", "HEAD meanwhile", cold)
	return err
}

// logged returns what follows a message in the logs of the nodes whose names match a pattern.
func (s *site) logged(nodes, message string) (details []string, _ error) {
	logs, err := filepath.Glob(filepath.Join(s.lab.Dir, "logs", nodes+".log"))
	for _, name := range logs {
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			if _, rest, found := strings.Cut(line, strconv.Quote(message)); found {
				details = append(details, strings.TrimSpace(rest))
			}
		}
	}
	return details, err
}

func (s *site) printLog(nodes, message string) error {
	details, err := s.logged(nodes, message)
	for _, detail := range details {
		fmt.Printf("  %-30s %s\n", message, detail)
	}
	return err
}

func timed(name string, do func() error) error {
	start := time.Now()
	if err := do(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	fmt.Printf("  %-30s %.1f s\n", name, time.Since(start).Seconds())
	return nil
}
