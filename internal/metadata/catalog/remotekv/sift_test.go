package remotekv_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/tables/tablestest"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// metered is a member in this process, which counts the bytes that it sends. Its callers take turns.
type metered struct {
	kv   catalog.KV
	sent int
}

func (m *metered) Records(ctx context.Context, request []byte) ([]byte, error) {
	reply, err := remotekv.Serve(ctx, m.kv, request)
	m.sent += len(reply)
	return reply, err
}

func (m *metered) RecordsAside(ctx context.Context, request []byte) ([]byte, error) {
	return m.Records(ctx, request)
}

func TestUpkeepIsSentOnlyTheVersionsThatItNeeds(t *testing.T) {
	const objects, lost = 90_000, 3 // which take three pages
	ctx, member := t.Context(), &metered{kv: tablestest.New(t, backingtest.New(), 1)[0]}
	c := catalog.New(remotekv.New(member))
	head := catalog.Head{Epoch: 1, Ready: true, Position: catalog.Position{Objects: objects + lost}}
	var records []catalog.Pair
	for i := range objects { // each has a minute and a stamp of its own, and every second one a blob
		n := i * 7919 % objects
		v := object.Version{Key: fmt.Sprintf("dir/%05d", i), Stamp: uint64(n), Content: stripe.ContentID{}.In(stripe.Minute(n))}
		if n%2 == 0 {
			v.Blobs = []stripe.Blob{{Content: v.Content, Size: int64(n)}}
		}
		records = append(records, catalog.VersionRecord("b", v))
	}
	must(t, errors.Join(c.Move(ctx, catalog.Head{}, head), c.Load(ctx, head, records)))
	member.sent = 0

	var ofMinutes, recent []int64
	snapshot, err := c.Snapshot(ctx)
	must(t, err)
	missed, err := snapshot.BlobsIn(ctx, stripe.Minutes{From: 10, To: 20}, func(b stripe.Blob) error {
		ofMinutes = append(ofMinutes, b.Size)
		return nil
	})
	must(t, err)
	must(t, c.RecentVersions(ctx, "b", func() uint64 { return objects - 6 }, func(v object.Version) error {
		if len(v.Key) == len("dir/00000") {
			recent = append(recent, objects-v.Blobs[0].Size)
		}
		return nil
	}))
	slices.Sort(ofMinutes)
	slices.Sort(recent)
	if !slices.Equal(ofMinutes, []int64{10, 12, 14, 16, 18}) || !slices.Equal(recent, []int64{2, 4, 6}) || missed != lost || member.sent > 5000 {
		t.Errorf("found %v and %v, and missed %d records, for %d bytes", ofMinutes, recent, missed, member.sent)
	}
}
