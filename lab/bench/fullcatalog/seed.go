package fullcatalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	bucketName    = "larkspur"
	objectSize    = 200_000_000
	recordsAtOnce = 100_000
)

// taskFiles are the sizes of what one Nextflow task leaves: scripts, logs, an exit code, an index and its output. They are our guess.
var taskFiles = [10]int64{500, 12_000, 0, 300, 150, 150, 250, 1, 1_000_000, objectSize}

func (s *site) sizeOf(i int) int64 {
	if s.Mix {
		return taskFiles[i%len(taskFiles)]
	}
	return objectSize
}

// keyOf gives keys of 58 bytes, in order: ten to a sample, a thousand to a pipeline.
func keyOf(i int) string {
	return fmt.Sprintf("runs/pipeline-%05d/sample-%07d/stage-%d/reads.sorted.bam", i/1000, i/10, i%10)
}

// seed writes a checkpoint, beyond the end of the log, of the bucket with so many objects and nothing else.
func (s *site) seed(ctx context.Context, objects int) error {
	snapshot, err := s.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	bucket, err := s.catalog.Bucket(ctx, bucketName)
	if err != nil {
		return err
	}
	now := snapshot.Head
	at := now.Position
	at.Number += 100
	at.Stamp += uint64(objects)
	at.Objects = int64(objects)
	for i := range objects {
		at.Bytes += s.sizeOf(i)
	}
	var segments []string
	for i := 0; i < objects && len(segments) < s.Segments; i++ {
		for _, blob := range s.version(i, now.Stamp).Blobs {
			segments = append(segments, blob.SegmentKeys()...)
		}
	}
	all := func(_ context.Context, visit func(catalog.Pair) error) error {
		err := visit(catalog.BucketRecord(bucket))
		for from := 0; from < objects && err == nil; from += recordsAtOnce {
			records := s.records(from, min(from+recordsAtOnce, objects), now.Stamp)
			for i := 0; i < len(records) && err == nil; i++ {
				err = visit(records[i])
			}
		}
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // nearly all that is allocated here is soon garbage
	if err := history.WriteCheckpoint(ctx, s.bucket, at, readAhead(catalog.WithAccounts(readAhead(all)))); err != nil {
		return err
	}
	return s.putEmpty(ctx, segments)
}

// readAhead produces records on one core while they are visited on another.
func readAhead(records catalog.Records) catalog.Records {
	return func(ctx context.Context, visit func(catalog.Pair) error) error {
		both, ctx := errgroup.WithContext(ctx)
		batches := make(chan []catalog.Pair, 1)
		var batch []catalog.Pair
		send := func() error {
			select {
			case batches <- batch:
				batch = make([]catalog.Pair, 0, recordsAtOnce)
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		both.Go(func() error {
			defer close(batches)
			err := records(ctx, func(p catalog.Pair) error {
				batch = append(batch, p)
				if len(batch) < recordsAtOnce {
					return nil
				}
				return send()
			})
			return cmp.Or(err, send())
		})
		both.Go(func() error {
			for next := range batches {
				for _, p := range next {
					if err := visit(p); err != nil {
						return err
					}
				}
			}
			return nil
		})
		return both.Wait()
	}
}

// records makes those of some objects, on all cores.
func (s *site) records(from, to int, firstStamp uint64) []catalog.Pair {
	records := make([]catalog.Pair, to-from)
	cores := runtime.GOMAXPROCS(0)
	var making sync.WaitGroup
	for core := range cores {
		making.Go(func() {
			for i := from + core; i < to; i += cores {
				records[i-from] = catalog.VersionRecord(bucketName, s.version(i, firstStamp))
			}
		})
	}
	making.Wait()
	return records
}

func (s *site) putEmpty(ctx context.Context, keys []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxInFlight)
	for _, key := range keys {
		group.Go(func() error { return s.bucket.Put(ctx, key, backing.AnyEncryption) })
	}
	return group.Wait()
}

// version is the same in every call. The objects were written one after another, during the last year.
func (s *site) version(i int, firstStamp uint64) object.Version {
	random := rand.NewPCG(uint64(i), uint64(i)*0x9e3779b97f4a7c15)
	noise := func(size int64) (data []byte) {
		for int64(len(data)) < size {
			data = binary.BigEndian.AppendUint64(data, random.Uint64())
		}
		return data[:size]
	}
	const year = 365 * 24 * time.Hour
	v := object.Version{
		Key: keyOf(i), Size: s.sizeOf(i), Stamp: firstStamp + uint64(i),
		Modified:   s.began.Add(-year / time.Duration(s.Objects) * time.Duration(s.Objects-i)),
		Digest:     object.Digest{ETag: hex.EncodeToString(noise(16))},
		Attributes: object.Attributes{Headers: map[string]string{"Content-Type": "binary/octet-stream"}},
	}
	v.Content = stripe.ContentID(noise(16)).In(stripe.MinuteAt(v.Modified))
	if v.Size <= object.MaxInline {
		v.Inline = noise(v.Size)
		return v
	}
	parts := int64(1)
	if v.Size == objectSize {
		parts = int64(s.Parts)
		v.ETag += "-" + strconv.Itoa(s.Parts)
	}
	shapes := writing.Shapes{Full: stripe.Shape{Data: 10, Rows: 64}}
	for number, left := 1, v.Size; left > 0; number++ {
		size := min(v.Size/parts+1, left)
		left -= size
		// As stripe.NewPart, from a faster source.
		v.Blobs = append(v.Blobs, stripe.Blob{Content: v.Content, Attempt: random.Uint64()>>24<<16 | uint64(number), Size: size, Shape: shapes.Of(number, size)})
		v.Parts = append(v.Parts, object.Part{Number: number, Size: size})
	}
	return v
}
