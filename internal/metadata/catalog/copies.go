package catalog

import (
	"context"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// sharedAtOnce is how many shared contents SparedByCopies holds at a time, in about 10 MB.
const sharedAtOnce = 250_000

// SparedByCopies returns, by bucket, the bytes that its account has and that take no room. The versions of one
// content bear its size in equal parts. It reads no version if nothing is shared, and otherwise sifts through all.
func (s *Snapshot) SparedByCopies(ctx context.Context) (map[string]int64, error) {
	spared := map[string]int64{}
	copies := map[stripe.ContentID]int64{}
	err := s.each(ctx, under(shareKeys), func(p Pair) (err error) {
		copies[stripe.ContentID([]byte(p.Key[len(shareKeys):]))], err = codec.Decode(p.Value, codec.Number[int64])
		if err != nil || len(copies) < sharedAtOnce {
			return err
		}
		defer clear(copies)
		return s.addSpared(ctx, copies, spared)
	})
	if err != nil || len(copies) == 0 {
		return spared, err
	}
	return spared, s.addSpared(ctx, copies, spared)
}

func (s *Snapshot) addSpared(ctx context.Context, copies map[stripe.ContentID]int64, spared map[string]int64) error {
	minutes := stripe.Minutes{From: stripe.AllMinutes().To}
	for content := range copies {
		minutes = stripe.Minutes{From: min(minutes.From, content.Minute()), To: max(minutes.To, content.Minute()+1)}
	}
	buckets, err := s.ListBuckets(ctx)
	for _, b := range buckets {
		for rest := VersionRecords(b.Name, ""); rest.From < rest.To && err == nil; {
			_, err = s.siftPage(ctx, &rest, Filter{Minutes: minutes}, func(v object.Version) error {
				spared[b.Name] += v.Size - v.Size/(1+copies[v.Content])
				return nil
			})
		}
	}
	return err
}
