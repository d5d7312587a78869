package gateway

import (
	"context"
	"iter"
	"slices"

	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
)

// peers returns the other gateways that are not draining. The list begins after this one, so that no gateway is everybody's first.
func (g *gateway) peers() []membership.Gateway {
	members := g.roster.Members()
	isSelf := func(m membership.Gateway) bool { return m.Name == g.config.Name }
	next := slices.IndexFunc(members, isSelf) + 1
	return slices.DeleteFunc(slices.Concat(members[next:], members[:next]), func(m membership.Gateway) bool { return isSelf(m) || m.Draining })
}

// askEach puts a question to the gateways, all at once, and yields the answers as they come. A call that fails yields nothing.
func askEach[Q, A any](ctx context.Context, g *gateway, gateways []membership.Gateway, method rpc.Method[Q, A], question Q) iter.Seq[A] {
	return func(yield func(A) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan *A, len(gateways))
		for _, other := range gateways {
			go func() {
				answer, _ := method.Call(ctx, g.peerClient, other.Peer, &question)
				answers <- answer
			}()
		}
		for range gateways {
			if answer := <-answers; answer != nil && !yield(*answer) {
				return
			}
		}
	}
}
