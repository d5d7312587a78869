package store_test

import (
	"context"
	"errors"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/fleet/link"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestAPartThatOnlyACopyOfTheBucketHoldsIsNotDurable(t *testing.T) {
	bucket := backingtest.New()
	blob := storetest.Tier{}.NewBlob(stripe.NewContentID(), 100_000)
	for _, segment := range blob.Segments() {
		if err := bucket.Put(t.Context(), segment.Key, make([]byte, segment.Size)); err != nil {
			t.Fatal(err)
		}
	}
	var leaderHas stripe.Blob
	tier := store.MemoryTier{Tier: datapath.New(datapath.Config{Bucket: bucket, Hub: link.New(link.Config{}), Peers: datapath.Peers{Server: rpc.NewServer("secret")}, MemoryLimit: 1 << 30})}
	tier.Confirm = func(_ context.Context, asked stripe.Blob) error {
		if asked != leaderHas {
			return backing.ErrNotOurs
		}
		return nil
	}
	if durable, err := tier.Durable(t.Context(), blob); durable || !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the leader lacks it: got %v, %v", durable, err)
	}
	leaderHas = blob
	if durable, err := tier.Durable(t.Context(), blob); !durable || err != nil {
		t.Errorf("the leader has it: got %v, %v", durable, err)
	}
}
