package fullcatalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/datapath"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	bucketName = "larkspur"
	objectSize = 200_000_000
)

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
	at := catalog.Position{Number: now.Number + 100, Stamp: now.Stamp + uint64(objects), Objects: int64(objects), Bytes: int64(objects) * objectSize}
	var segments []string
	err = commitlog.WriteCheckpoint(ctx, s.bucket, at, func(_ context.Context, visit func(catalog.Pair) error) error {
		err := visit(catalog.BucketRecord(bucket))
		for i := 0; i < objects && err == nil; i++ {
			v := s.version(keyOf(i), now.Stamp+uint64(i))
			for j := 0; j < len(v.Blobs) && len(segments) < s.Segments; j++ {
				segments = append(segments, v.Blobs[j].SegmentKeys()...)
			}
			err = visit(catalog.VersionRecord(bucketName, v))
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.putEmpty(ctx, segments)
}

func (s *site) putEmpty(ctx context.Context, keys []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxInFlight)
	for _, key := range keys {
		group.Go(func() error { return s.bucket.Put(ctx, key) })
	}
	return group.Wait()
}

func (s *site) version(key string, stamp uint64) object.Version {
	v := object.Version{
		Key: key, Size: objectSize, Modified: time.Now(), Stamp: stamp, Content: stripe.NewContentID(),
		Digest:     object.Digest{ETag: fmt.Sprintf("%s-%d", stripe.NewContentID(), s.Parts)},
		Attributes: object.Attributes{Headers: map[string]string{"Content-Type": "binary/octet-stream"}},
		Parts:      make([]object.Part, s.Parts), Blobs: make([]stripe.Blob, s.Parts),
	}
	shapes := datapath.Shapes{Full: stripe.Shape{Data: 10, Rows: 64}}
	for i := range s.Parts {
		size := int64(objectSize/s.Parts + 1)
		size = min(size, objectSize-int64(i)*size)
		v.Parts[i] = object.Part{Number: i + 1, Size: size}
		// As stripe.NewPart, from a faster source.
		v.Blobs[i] = stripe.Blob{Content: v.Content, Attempt: rand.Uint64()>>24<<16 | uint64(i+1), Size: size, Shape: shapes.Of(i+1, size)}
	}
	return v
}
