package gateway

// This file has the gateways free each other's linked keys. See keylock.Released.

import (
	"context"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/linked"
	"mayfly/internal/linked/keylock"
)

// tellReleased hands a gateway the entries of locks that have been given up.
const tellReleased rpc.Method[[]string, struct{}] = "LinkedReleased"

func (g *gateway) joinLocks(ctx context.Context, names []string, effect string, canGetOn func() bool) (linked.Hold, error) {
	hold, err := keylock.Join(ctx, g.etcd, names, effect, canGetOn)
	if err != nil {
		return nil, err
	}
	hold.TellOthers = func(entries []string) { askAll(context.WithoutCancel(ctx), g, tellReleased, entries) }
	return hold, nil
}

// sweepLocks returns when ctx ends.
func (g *gateway) sweepLocks(ctx context.Context) {
	released := keylock.NewReleased()
	tellReleased.Handle(g.peerServer, func(_ context.Context, entries *[]string) (*struct{}, error) {
		released.Add(*entries)
		return nil, nil
	})
	released.Sweep(ctx, g.etcd)
}
