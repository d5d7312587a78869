package gateway

// This file finds out whether this gateway alone has lost a linked bucket, so that agents should go elsewhere.
// If the bucket is lost to all, they must not: it would only break off writes to other buckets.

import (
	"context"
	"slices"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/linked"
)

// askReach has a gateway try a linked bucket.
const askReach rpc.Method[string, bool] = "LinkedReach"

const comparePeriod = 500 * time.Millisecond

func (g *gateway) tellReach(ctx context.Context, name *string) (*bool, error) {
	b := g.linked.Find(*name)
	return new(b != nil && !b.Troubled() && b.Reaches(ctx)), nil
}

func (g *gateway) compareLinks(ctx context.Context) {
	for sleep.For(ctx, comparePeriod) {
		g.aloneWithoutLink.Store(slices.ContainsFunc(g.linked.Failing(), func(b *linked.Bucket) bool {
			return askAll(ctx, g, askReach, b.Bucket)
		}))
	}
}

// askAll returns the first answer of any gateway that is not the zero value. Silence counts as that value.
func askAll[Q any, A comparable](ctx context.Context, g *gateway, method rpc.Method[Q, A], question Q) (none A) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for answer := range askEach(ctx, g, g.roster.Members(), method, question) {
		if answer != none {
			return answer
		}
	}
	return none
}
