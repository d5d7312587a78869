package backing_test

import (
	"fmt"
	"slices"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestSpreadConforms(t *testing.T) {
	backingtest.Conformance(t, backing.Spread(backingtest.New().Serve(t), backingtest.New().Serve(t), backingtest.New().Serve(t)))
}

func TestSpreadListsAndDeletesAcrossServers(t *testing.T) {
	servers := []*backingtest.Fake{backingtest.New(), backingtest.New(), backingtest.New()}
	bucket := backing.Spread(servers[0], servers[1], servers[2])
	var want []string
	for i := range 3000 {
		// One crowded prefix makes its server's pages end long before the others'.
		want = append(want, fmt.Sprintf("%02x/%d", i%256, i), fmt.Sprintf("40/crowd-%d", i))
	}
	slices.Sort(want)
	for _, key := range want {
		if err := bucket.Put(t.Context(), key, backing.AnyEncryption); err != nil {
			t.Fatal(err)
		}
	}
	for i, server := range servers {
		if held := len(server.Keys()); held < 500 {
			t.Errorf("server %d holds only %d of %d keys", i, held, len(want))
		}
	}
	listed := func() (keys []string) {
		if err := backing.Walk(t.Context(), bucket, "", "", func(e backing.Entry) error { keys = append(keys, e.Key); return nil }); err != nil {
			t.Fatal(err)
		}
		return keys
	}
	if got := listed(); !slices.Equal(got, want) {
		t.Errorf("listed %d keys, want these %d in order", len(got), len(want))
	}
	if err := bucket.Delete(t.Context(), want...); err != nil {
		t.Fatal(err)
	}
	if left := listed(); len(left) > 0 {
		t.Errorf("%d keys survived deletion", len(left))
	}
}

func TestSpreadKeepsConditionalWritesOnTheServerThatIsVetted(t *testing.T) {
	first := backingtest.New()
	bucket := backing.Spread(first, backingtest.New(), backingtest.New(), backingtest.New())
	keys := []string{"checkpoint/1", "epoch/1", "log/1", "probe/1"}
	for _, key := range keys {
		if err := bucket.Create(t.Context(), key); err != nil {
			t.Fatal(err)
		}
	}
	if got := first.Keys(); !slices.Equal(got, keys) {
		t.Errorf("the first server holds %q, want %q", got, keys)
	}
}
