package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"mayfly/lab/bench/report"
	"mayfly/lab/bench/target"
)

const (
	samtoolsScenario = "samtools"
	samtoolsAbout    = "the real samtools writes a BAM of 200 MB and reads it back, on the bare bucket and on Mayfly in turn"

	bamSize        = 200 * mb
	samtoolsRounds = 5
)

// roundTrips holds the times of samtools against one target.
type roundTrips struct{ writes, reads, totals []time.Duration }

// runSamtools uses the cluster of the pipeline benchmark. Mayfly's first round finds its fleet empty.
func (c *Command) runSamtools(ctx context.Context, out, progress io.Writer) (err error) {
	site, err := c.pipelinesCluster(row{}, subjectName).open(ctx, nil, progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	dir, err := os.MkdirTemp(c.Site.Scratch, "mayfly-samtools-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	samtools, err := target.NewSamtools(ctx, dir, bamSize)
	if err != nil {
		return err
	}

	var direct, own roundTrips
	for range samtoolsRounds {
		if err := direct.add(ctx, samtools, site.backingService(), site.bucket); err != nil {
			return fmt.Errorf("%s: %w", directName, err)
		}
		if err := own.add(ctx, samtools, site.mayflyService(), site.bucket); err != nil {
			return fmt.Errorf("%s: %w", subjectName, err)
		}
	}
	fmt.Fprintf(out, "== samtools, median (and slowest) of %d rounds, in ms ==\n", samtoolsRounds)
	line := func(name string, directTimes, ownTimes []time.Duration) {
		theirs, ours := report.WaitsOf(directTimes), report.WaitsOf(ownTimes)
		fmt.Fprintf(out, "%-5s mayfly=%.0f (%.0f) direct=%.0f (%.0f) mayfly/direct=%.2f\n", name, ours.P50, ours.Max, theirs.P50, theirs.Max, ours.P50/theirs.P50)
	}
	line("write", direct.writes, own.writes)
	line("read", direct.reads, own.reads)
	line("both", direct.totals, own.totals)
	return nil
}

// add times one more round trip under a new key, and deletes the object afterwards.
func (r *roundTrips) add(ctx context.Context, samtools *target.Samtools, service target.Service, bucket string) error {
	store, err := target.OpenS3(ctx, service, bucket)
	if err != nil {
		return err
	}
	defer store.Close()
	key := fmt.Sprintf("%016x/reads.bam", rand.Uint64())
	write, read, err := samtools.RoundTrip(ctx, service, bucket, key)
	r.writes = append(r.writes, write)
	r.reads = append(r.reads, read)
	r.totals = append(r.totals, write+read)
	return errors.Join(err, store.Delete(ctx, 0, key))
}
