package gateway

// This file connects package bucketwatch to the roster and to the other gateways.

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"

	"mayfly/internal/gateway/bucketwatch"
)

const askProbe rpc.Method[bucketwatch.ProbeRequest, struct{}] = "ProbeBucket"

// watchBucket checks until ctx ends. Before the bucket has been vetted, the gateway is unready anyway.
func (g *gateway) watchBucket(ctx context.Context) error {
	var listening sync.WaitGroup
	defer listening.Wait()
	listening.Go(func() { g.bucketWatch.Listen(ctx) })
	for sleep.For(ctx, bucketwatch.Interval) {
		if g.bucket.Passed() {
			g.bucketWatch.Check(ctx)
		}
		g.roster.SetNoBucket(!g.bucket.Passed() || g.bucketWatch.InDoubt())
	}
	return nil
}

func (g *gateway) strayServer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, bucketwatch.ProbeTimeout/2)
	defer cancel()
	for i, server := range backing.Servers(g.way.Bucket)[1:] {
		if err := backing.CheckAgain(ctx, server); errors.Is(err, backing.ErrNotOurs) {
			return fmt.Errorf("server %d of --backing-endpoint: %w", i+2, err)
		}
	}
	return nil
}

func (g *gateway) othersReachBucket(ctx context.Context, request bucketwatch.ProbeRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, bucketwatch.ProbeTimeout)
	defer cancel()
	for range askEach(ctx, g, g.peers(), askProbe, request) {
		return true
	}
	return g.roster.Registered() && bucketwatch.OthersKeepBucket(g.bucketWatch.Loss(), g.config.Name, g.roster.Members())
}

func (g *gateway) probeForPeer(ctx context.Context, asked *bucketwatch.ProbeRequest) (*struct{}, error) {
	return &struct{}{}, g.bucketWatch.ProbeForPeer(ctx, *asked)
}
