package membership_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/cluster/membership"
	"mayfly/internal/metadata/member/etcdtest"
)

// join returns the roster, and a function that makes the gateway leave.
func join(t *testing.T, etcd *clientv3.Client, name string) (*membership.Roster, func()) {
	return joinAs(t, etcd, membership.Gateway{Name: name})
}

func joinAs(t *testing.T, etcd *clientv3.Client, self membership.Gateway) (*membership.Roster, func()) {
	r := membership.New(etcd, self, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { r.Run(ctx); close(done) }()
	leave := func() { cancel(); <-done }
	t.Cleanup(leave)
	return r, leave
}

// await relies on Changed alone, so a lost notification fails it.
func await(t *testing.T, r *membership.Roster, want ...membership.Gateway) {
	t.Helper()
	for {
		changed := r.Changed()
		if slices.Equal(r.Members(), want) {
			return
		}
		select {
		case <-changed:
		case <-time.After(20 * time.Second):
			t.Fatalf("roster is %v; want %v", r.Members(), want)
		}
	}
}

func TestJoinDrainLeaveRestart(t *testing.T) {
	etcd := etcdtest.Start(t).Client
	b, leave := join(t, etcd, "b")
	a, _ := join(t, etcd, "a")
	await(t, a, a.Self(), b.Self())

	b.Drain()
	await(t, a, a.Self(), b.Self())
	if !a.Members()[1].Draining {
		t.Error("b is not shown as draining")
	}
	leave()
	await(t, a, a.Self())

	again, _ := join(t, etcd, "b")
	await(t, a, a.Self(), again.Self())
	if again.Self().Boot == b.Self().Boot {
		t.Error("a restart cannot be told from a pause")
	}
}

// A pause, a partition and a rebuilt catalog all come down to a lost lease.
func TestAGatewayPutsItselfBack(t *testing.T) {
	etcd := etcdtest.Start(t).Client
	a, _ := join(t, etcd, "a")
	await(t, a, a.Self())
	leases, err := etcd.Leases(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, lease := range leases.Leases {
		if _, err := etcd.Revoke(t.Context(), lease.ID); err != nil {
			t.Fatal(err)
		}
	}
	b, _ := join(t, etcd, "b")
	await(t, b, a.Self(), b.Self())
}

func TestTheLaterOfTwoGatewaysWithOneNameExits(t *testing.T) {
	etcd := etcdtest.Start(t).Client
	// An entry without a lease stands for a first gateway that renews its own without fail.
	const first = `{"name": "a", "peer": "first:1"}`
	if _, err := etcd.Put(t.Context(), "roster/a", first); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	later := membership.New(etcd, membership.Gateway{Name: "a", Peer: "later:1"}, slog.New(slog.DiscardHandler))
	if err := later.Run(ctx); !errors.Is(err, membership.ErrNameTaken) || len(later.Members()) > 0 {
		t.Errorf("it ended with %v, and had joined %v", err, later.Members())
	}
}

func TestAGatewayWithoutTheBucketIsNotFirst(t *testing.T) {
	etcd := etcdtest.Start(t).Client
	a, _ := join(t, etcd, "a")
	b, _ := join(t, etcd, "b")
	for _, c := range []struct{ aLost, bLost, aFirst bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		a.SetNoBucket(c.aLost)
		b.SetNoBucket(c.bLost)
		await(t, a, a.Self(), b.Self())
		await(t, b, a.Self(), b.Self())
		if a.First() != c.aFirst || b.First() == c.aFirst {
			t.Errorf("%+v: a is first: %v, and b: %v", c, a.First(), b.First())
		}
	}
}

func TestAGatewayThatAnUpgradeHasLeftBehindKeepsNoOtherFromLeading(t *testing.T) {
	etcd := etcdtest.Start(t).Client
	old, _ := join(t, etcd, "a")
	upgraded, _ := joinAs(t, etcd, membership.Gateway{Name: "b", Format: 4})
	await(t, upgraded, old.Self(), upgraded.Self())
	if !upgraded.First() {
		t.Error("it leaves the upkeep to a gateway that cannot read the store")
	}
}
