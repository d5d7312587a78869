package catalog

import (
	"context"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// sharedAtOnce is how many shared contents SparedByCopies holds at a time, in about 10 MB.
const sharedAtOnce = 250_000

// SparedByCopies returns, by bucket, the bytes that its account has and that take no room. The versions and the
// loans of one content bear its size in equal parts. It reads no version if nothing is shared, and otherwise sifts through all.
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
	if err == nil && len(copies) > 0 {
		err = s.addSpared(ctx, copies, spared)
	}
	if err != nil {
		return spared, err
	}
	return spared, s.addSparedByLoans(ctx, spared)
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

// openCopy is the loan of an upload, whose account has all of its size.
type openCopy struct {
	lent stripe.ContentID
	size int64
}

func (s *Snapshot) addSparedByLoans(ctx context.Context, spared map[string]int64) error {
	open := map[stripe.ContentID]openCopy{} // by the upload's content
	err := s.each(ctx, under(partKeys), func(p Pair) error {
		part, err := codec.Decode(p.Value, codePartRecord)
		if len(part.Loan) > 0 {
			open[stripe.ContentID([]byte(p.Key[len(partKeys):]))] = openCopy{part.Loan[0].Content, part.Size}
		}
		if err != nil || len(open) < sharedAtOnce {
			return err
		}
		defer clear(open)
		return s.addOpenCopies(ctx, open, spared)
	})
	if err != nil || len(open) == 0 {
		return err
	}
	return s.addOpenCopies(ctx, open, spared)
}

func (s *Snapshot) addOpenCopies(ctx context.Context, open map[stripe.ContentID]openCopy, spared map[string]int64) error {
	others := map[stripe.ContentID]int64{}
	for _, c := range open {
		others[c.lent] = 0
	}
	err := s.each(ctx, under(shareKeys), func(p Pair) (err error) {
		content := stripe.ContentID([]byte(p.Key[len(shareKeys):]))
		if _, lent := others[content]; lent {
			others[content], err = codec.Decode(p.Value, codec.Number[int64])
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.each(ctx, under(uploadKeys), func(p Pair) error {
		u, err := codec.Decode(p.Value, codeUploadRecord)
		content, _ := object.UploadContent(u.ID)
		if c, found := open[content]; found {
			bucket, _, _ := strings.Cut(p.Key[len(uploadKeys):], "/")
			spared[bucket] += c.size - c.size/(1+others[c.lent])
		}
		return err
	})
}
